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

**Test.** `a_stranger_who_prepares_many_transactions_does_not_stop_the_job` in `roles.rs`. Seen to fail first. `postgres_conforms_without_room_to_prepare` puts both ways under the suite's faults.

**Cost.** Rows are copied twice while there is no room, and a worker keeps all of its buffers until it has prepared. The server's connections can still be used up, but for that PostgreSQL has `CONNECTION LIMIT`.

**Attack.** A worker's receipt summed the digests of all rows of its epoch that it could see, which now included those that other workers had committed. So one epoch of two workers without room
left a wrong digest for good. The scrub of [A36](A36-edited-copy.md) then **stopped a sound job** as edited, and a move was refused. Any login could bring that about, and so could the `VACUUM FULL` of [D10](D10-vacuum-full-deadlock.md).
A worker now sums only its own range of `_order`. `a_sound_table_is_not_refused_because_a_worker_saw_the_rows_of_another` in `copies.rs` was seen to fail first, and both runs of the conformance suite now end by counting the tables.
Ways in which hidden rows could show are under [A25](A25-old-copy-rolls-back-epoch.md#attack-on-setting-an-epoch-aside).
