# Leads on upgrades

| lead | outcome |
| --- | --- |
| A source that is dropped and put back lists its rejects twice | [Real, and fixed](V92-a-returning-source-repeated-its-rejects.md) |
| A dropped fingerprint may stay dropped on a quiet partition | Real, and fixed with [U10](U10-dropped-fingerprint-restarts-replay.md). `a_dropped_fingerprint_is_dropped_once` shows it |
| With PostgreSQL, `--drop 'column …'` is offered and then refused | [Real, and fixed](V40-a-column-that-cannot-be-dropped.md) |
| K46: the job stops if retention has passed the epochs that a new replica lacks | [No fix is possible](D11-compaction-and-new-replica.md), since the broker answers as after a real loss. Nothing is lost, and the status gives the command that goes on |
| K61: a SQL source's topic cannot grow, and plain `kcat -P` is refused | Both are what P89 promises. The refusal named only an option of Rust. It and the manual now give the step for SQL |
| K61: `EXCEPT ALL` is refused in words about `row_number()` | Reproduced with `weir explain`, and not mended. The binder has rewritten it before the planner of views sees it. The manual does not offer it |
| K97: jobs in SQL on Apache Kafka, and records that expire during an upgrade, were not tried | They gave U2, U5, U8, U9, V45, V46 and V90. [The chains of upgrades](../chains-of-upgrades.md) now run on Apache Kafka too. A secured cluster was not tried |
| A cluster of 0.2.0 that was stopped while a view caught up | It goes on rightly, also through `weir raise-version`. The case `replaying` of `checks/released` was stopped at offset 5,654 of one partition, of about 22,857 |
