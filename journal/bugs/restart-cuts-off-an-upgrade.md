# A rolling restart cut off the answer to an upgrade

**How it showed.** `a_rolling_restart_says_that_it_waits_for_a_job_that_cannot_run` failed once: `weir upgrade` said "this machine is stopping", though the upgrade was made.

**Cause.** The upgrade mended the job, so the restart that had waited for it went on. The machine that owed the answer restarted before the first checkpoint. Any other change could be cut off so.

**Fix.** The console's bridge counts the work of every route that changes something (`cluster/src/machine/requests.rs`). A restart first waits for a moment without any.
Whenever a machine stops of its own accord, it then refuses new changes, says that it is not ready, and answers the rest. Each wait ends after two minutes.

**Test.** `a_rolling_restart_lets_every_change_be_answered_even_one_that_begins_in_the_last_moment` in `cli/tests/operate/restarts.rs` holds one change up before the restart, and one during its last check.
It failed with the first fix, which waited only for upgrades.

**Cost.** Each machine stops 0.1 s later, or when its changes end.

**Left.** A change that outlasts both waits is cut off as by a crash, and its command says that the outcome is unknown.

**Attack.** The cluster was found whole only before the second wait. If another machine failed during it, the restart went on and took the quorum away. The machine now looks again after its last answer, and if need be takes changes again and waits.
`a_machine_does_not_restart_if_another_has_failed_while_it_answered_its_last_change` failed before. It costs one more status for each machine.
Only read: a request counts only once its sender has proved the right to administer, so nobody else can hold a restart up.
