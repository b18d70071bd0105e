# C12: any login to PostgreSQL stopped the job with one statement

**How it showed.** A user without any grant prepared an empty transaction under the job's prefix.

**Cause.** Transactions and sessions were taken for the job's by their names alone.

**Fix.** They count only if their role may write `receipts`. Every step that finishes a transaction takes it from that one list (`postgres/src/recovery.rs`).

**Test.** `crates/testing/tests/sinks/postgres/roles.rs`, `a_stranger_who_uses_the_names_of_the_job_does_not_stop_it`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One more query for each commit.

**Left.** Such a user can still use up `max_prepared_transactions`, or the server's connections, and can cost a recovery by taking a name that is about to be used.

**Attack.** What is left was reproduced: `a_stranger_who_prepares_many_transactions_does_not_stop_the_job` in `roles.rs` is expected to fail. PostgreSQL has no right or quota for preparing. The rest was only read.
