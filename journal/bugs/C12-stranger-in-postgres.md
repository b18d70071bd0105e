# C12: any login to PostgreSQL stopped the job with one statement

**How it showed.** A user without any grant prepared an empty transaction under the job's prefix.

**Cause.** Transactions and sessions were taken for the job's by their names alone.

**Fix.** They count only if their role may write `receipts`. Every step that finishes a transaction takes it from that one list (`postgres/src/recovery.rs`).

**Test.** `crates/testing/tests/sinks/postgres/roles.rs`, `a_stranger_who_uses_the_names_of_the_job_does_not_stop_it`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One more query for each commit.

**Attack.** Such a user could still use up `max_prepared_transactions`, or take a name that was about to be used. PostgreSQL has no right or quota for preparing.

## No room to prepare

**Fix.** A worker whose `PREPARE TRANSACTION` is refused for either reason writes its rows again, and commits them (`postgres/src/writing.rs`). The views hide them until the head moves,
and recovery takes them out as it does for [A25](A25-old-copy-rolls-back-epoch.md).

**Test.** `a_stranger_who_prepares_many_transactions_does_not_stop_the_job` in `roles.rs`. Seen to fail first. `postgres_conforms_without_room_to_prepare`, which is run by hand, puts both ways under the suite's faults.

**Cost.** Rows are copied twice while there is no room, and a worker keeps all of its buffers until it has prepared. The server's connections can still be used up, but for that PostgreSQL has `CONNECTION LIMIT`.
