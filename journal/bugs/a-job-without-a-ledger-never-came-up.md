# `weir up` did not return for a job that writes no ledger

**How it showed.** A job wrote only to a topic. After two minutes it had committed 464 epochs, but `weir up` was still waiting, and `weir status` showed epoch 0. The tests of that sink all ran in the simulator.

**Cause.** The status took its epoch from the ledger, and `weir up` waits for the first one.

**Fix.** While the ledger has no epoch, the status shows the coordinator's. After an upgrade that drops the ledger, it still shows the ledger's last.

**Test.** `a_job_that_writes_no_ledger_comes_up_and_shows_its_epoch` in `cli/tests/billing.rs`. The failure was seen by hand, and the test was written with the fix.
