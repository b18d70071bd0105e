# D4: A voters' leader that was cut from the machines without voters stopped all commits

**How it showed.** The leader kept its quorum, and called five sound machines silent.

**Cause.** Silence was only what the leader heard.

**Fix.** A prober that reaches most voters but not the leader tells all probers that it knows, and those pass that on. If over a fifth of the machines, and at least two, are silent and say so, the leader gives its own machine
the verdict `cut`, and makes way. So it does if they keep saying so for 10 s though they are heard now and then: a leader half a second away could go without a verdict, which a seed of `a_machine_has_slow_links` showed. Machines that reach no voter do not say so, or every leader would convict itself in turn.

**Test.** `crates/simulation/tests/progress.rs`: `the_voters_leader_is_cut_from_the_machines_without_voters`, `machines_that_reach_no_voter_cost_no_leader`. The first failed with the rule turned off in a temporary build. The second guards against too much zeal, and passes either way. The reproduction on real processes now commits within 5 s.

**Cost.** The probers' protocol and their reports have new versions.

**Left.** A machine that has never reached this leader since it started knows no other probers, and cannot say so.

**Attack.** On the simulator, the leader was cut from one machine of five, one of seven, and two of ten. Those became suspects, and no commit was delayed.
If all workers are on so few machines, nothing makes the leader give way. That was only read.
