# C2, at the Kafka port: a removed user kept its rights through requests that it had queued

**How it showed.** A client queued requests behind answers that it did not read. 20 s after its removal it read a new record, and deleted a hold.

**Cause.** Rights were noted when a request came, and used when its turn came.

**Fix.** They are looked up at the request's turn, and again after each wait: before batches are staged, before a command goes to the voters, and before the answer is made.
If they have changed, the connection is closed.

**Test.** `a_removed_user_gets_nothing_done_by_requests_that_it_had_queued` in `cli/tests/operate/doors/kafka.rs`. It fails with the fix taken out. The first reproductions now say that it is gone.

**Cost.** None.

**Attack.** Only read, apart from that. The test still passes if just the checks after a wait are taken out, so it pins only the check at the turn.
