# PostgreSQL did not list skipped records

**Found by** a reading of the code. It was a known issue of `2c403a07`.

**How it showed.** After `weir skip-lost`, the command said that `log_gaps` lists the records. In your own PostgreSQL it did not.

**Cause.** The sink copied only the jumps of restores, and only in a recovery. Skipped records get their epoch later, when the first checkpoint of that generation is complete.

| considered | why not |
| --- | --- |
| Copy them in a recovery too | They would be missing until the next one, which may be months away |
| Add them to `Commit` | Users' tests of their own sinks build that struct, and would no longer compile |
| **Have the sink ask the catalog when it commits** | |

**Fix.** From a recovery until the first new epoch is published, `commit` asks for the skipped records. It adds those of its epoch or an earlier one in the transaction that publishes the epoch. So an existing database gets its missing rows at the next recovery.

**Cost.** Two queries of the catalog for each recovery.

**What is left.** The table's key is the epoch and the partition. If the very first epoch after a restore also skips records of Weir's own log, the table has only the restore's row for that partition.

**Test.** `skipped_records_are_listed_with_the_first_epoch_that_lacks_them` in `testing/tests/sinks/postgres/restores.rs`.
