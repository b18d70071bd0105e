# D10: `VACUUM FULL` and `REINDEX` deadlocked with the job

**How it showed.** No epoch for 100 s, until the statement was cancelled.

**Cause.** The statement waited for a prepared transaction's lock, and recovery waited behind the statement before it finished any transaction.

**Fix.** A worker reads `job` and `tables` in a savepoint that it rolls back, so its transaction locks only what it wrote. And `settle` commits or rolls back the epoch that was under way before
it reads any table. The guard of [A25](A25-old-copy-rolls-back-epoch.md) needs only the transactions' names for that.

**Test.** `crates/testing/tests/sinks/postgres/recovery.rs`, `a_statement_that_waits_for_a_prepared_transaction_does_not_block_recovery` and `a_prepared_transaction_locks_only_what_it_has_written`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** None.

**Attack.** Only read, for a step between preparing and committing that would wait behind such a statement. One that came between two workers' writes still cost the lock timeout of 30 s, and a recovery.

## Between two workers

**Fix.** A call that has taken 2 s looks whether anybody waits for a prepared transaction. If so, it commits those of its epoch, which readers do not see (`making_way` in `postgres/src/recovery.rs`).

**Test.** `a_statement_that_comes_between_two_workers_costs_no_recovery` in `recovery.rs`. Seen to fail first.

**Cost.** One more short connection every 2 s of a slow call.

**Attack.** Making way let the waiting worker see the others' rows, which spoiled the table's digest: see [C12](C12-stranger-in-postgres.md). That is mended.
