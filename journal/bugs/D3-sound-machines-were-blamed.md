# D3: A firewall or a wrong MTU on one machine got the sound ones convicted

**How it showed.** The verdict `workers` fell on one sound machine after another, and nothing committed.

**Cause.** One broken link was reported at a time, and forgotten with the verdict, so its ends always tied, and the tie spared the voters' leader. Pings were empty.

**Fix.** The verdict `workers` is gone, with its blind trials. Workers list all peers that do not answer, and the coordinator remembers failures across generations, so it leaves out the machine that they
have in common, as in [D1](D1-machine-reaches-no-store.md). So it does for a machine that loses a worker three times without a commit. Every 4 s a ping to each machine has 1,600 bytes, and pings stay large until one is answered.

**Test.** `crates/simulation/tests/progress.rs`: `a_machine_reaches_no_other_worker`, `a_machine_loses_large_packets`. With the rules turned off in a temporary build, the first failed. The second passed, but that build still had the large pings, so it was never seen to fail. The reproductions on real processes now commit within 10 s.

**Cost.** The probers' protocol has a new version, and they send about 1 KB a second more for each other machine. In `weir status --json` the ailment `workers` is now `stalls`.

**Attack.** On the simulator: the workers' ports blocked on both machines of a zone, and in clusters of two and three; a wrong MTU on the leader of three, and beside a hung worker in the same zone. Commits resumed within 12 s.
