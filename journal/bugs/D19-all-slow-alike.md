# D19: Machines that were all slow alike were convicted

**How it showed.** With one quota of processor time on all machines, the voters' leader was convicted of a slow network or a slow disk, and then its successor.

**Cause.** The leader has the most work, so it is the first to run out. And it times its own writes in its own ticks.

**Fix.** While other machines are short of processor time too, the leader's limit for pings is doubled, and eight usual stalls are taken off its own writes.

**Test.** `nobody_is_dropped_if_all_are_slow_or_behind` in `crates/simulation/tests/limping.rs` failed of it once other changes had reshuffled its seed. It passes now.

**Cost.** On a busy computer, a slow leader must be slower to be found.

**Left.** These are allowances, and no proof. The case of 45 machines with capped links was not run again.
