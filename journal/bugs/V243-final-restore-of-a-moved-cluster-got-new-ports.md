# V243: the final restore of a cluster that had been moved got new ports

**Found by** an independent test of upgrades and restores.

**How it showed.** On one computer, a cluster was moved with `cp -a` and `weir reincarnate --nothing-lost`, and the stopped old folder was kept. Its final backup was later restored on new ports, so a producer that retried never got through.

**Cause.** The claims on the ports still led to the old folder, which a restore took for another cluster.

**Fix.** With `--nothing-lost` the operator says that the original will never run. So that command moves the claims, if they lead to a folder of the same cluster and nothing listens on the ports (`cluster/src/local/ports.rs`).

| option, by reasoning | why not |
| --- | --- |
| A restore takes the ports from any folder of the same cluster | The backup may be of a drill. The original's producers would then write to the drill's restore |
| Any `weir reincarnate` moves the claims | Likewise: after a loss is accepted, the original may run again. Such a copy's restore still gets new ports until the original's folder is deleted, as the manual now says |

**Cost.** None.

**Test.** `the_final_restore_of_a_copy_gets_its_ports_only_if_the_original_will_never_run`, in `cli/tests/operate/incarnations.rs`.
