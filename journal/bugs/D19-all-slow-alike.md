# D19: Machines that were all slow alike were convicted

**How it showed.** With one quota of processor time on all machines, the voters' leader was convicted of a slow network or a slow disk, and then its successor.

**Cause.** The leader has the most work, so it is the first to run out. And it times its own writes in its own ticks.

**Fix.** While other machines are short of processor time too, the leader's limit for pings is doubled, and eight usual stalls are taken off its own writes.

**Test.** `nobody_is_dropped_if_all_are_slow_or_behind` in `crates/simulation/tests/limping.rs` failed of it once other changes had reshuffled its seed. It passes now.

**Cost.** On a busy computer, a slow leader must be slower to be found.

**Left.** These are allowances, and no proof. The case of 45 machines with capped links was not run again.

**Attack.** On the simulator, all five machines were made slow alike. Nobody was left out for a tenth of a core, 5% of packets lost, 75 ms of delay at each end, or disks with 10 operations or 20 KB a second.
With 100 ms at each end, partitions go unread for minutes, with or without the rules of [D2](D2-machine-reaches-no-broker.md), and those rules now leave out sound machines for it.
That made the longest gap between commits 16 s, where it was 3 s (`nobody_is_left_out_while_all_links_are_very_slow`, expected to fail). With 200 ms, one seed of three left out the voters' leader, and then committed nothing more in the two minutes that it was watched.
Sound machines were also left out with 20% of packets lost, and with [very slow disks](D1-machine-reaches-no-store.md).
