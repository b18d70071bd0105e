# An attack on jobs in SQL

All of it ran on real processes on one busy computer, and PostgreSQL 15 judged the answers. The scripts were not kept.
Five faults were mended: see [bugs/pins-of-one-map.md](bugs/pins-of-one-map.md) and [bugs/sql-sinks-and-large-rows.md](bugs/sql-sinks-and-large-rows.md).

## What held

| tried | result |
| --- | --- |
| The tutorial's step 2, and the design's example with 10 s checkpoints | 5 s and 13 s in all, to the right balance and its alert |
| 395 views over 20 columns of all types (dates, zones, intervals, JSON, text, numerics, floats), five rounds of changes each, and 2,250 reads with conditions on stored keys | equal, but for the subquery below |
| 49 views over equal values that are spelled differently (`1.0` and `1.00`, `-0`, `1 day` and `24 hours`), and `_changes` folded | equal. No false key was found, here or by reading `facts.rs` |
| Two runs of 75 s on five machines, 120,000 records each, with 41 upgrades and 14 rescales in all, and nearly as many kills. The second was after the fixes | 293 sampled epochs of four views were equal, errors included, and so were the sinks at the end |
| Backup with a failing row, restore on fewer workers, a correction, and new views across the jump of offsets | right |
| A named epoch after its views were dropped; views and sources dropped and put back; 24 upgrades that each change 100 views | right |
| Reading a topic again with `dedup_for = '4 seconds'`; 28 upgrades with a retention of 1 s | the same counts; no stall |
| 1.4 million failing rows in workers of 64 MiB; keys of 3.6 MB; 1,100 columns; dates out of range; a zero byte; JSON that expands | an answer, a failing row or a reject, and the job went on |
| Hidden tables by name and in the catalog; views named like the ledger's tables | not shown; refused |

## Found, and not mended

- **Two views of one epoch can disagree.** If copies of one id differ and lie in several partitions, a view that an upgrade adds may count another copy than the older views did: sums of 1,059 and 60.
  A cure must remember which offset won. The manual now says so.
- **A subquery fails even where `CASE` does not choose it.** `CASE WHEN i = 99 THEN (SELECT id FROM s) END` fails the view with "more than one row", and PostgreSQL answers.
- **Plain `kcat -P` is refused** with "Broker failed to validate record", since it is not idempotent, even by a source with `dedup_by`. The manual now gives the option.
- **A source's topic cannot get more partitions,** and the refusal names `Hazard::Reordering`, which SQL cannot say.
- `EXCEPT ALL` and `INTERSECT ALL` are refused in words about `row_number()`.

Not tried: Apache Kafka as a source, a secured cluster, and a record that expires just between an upgrade's check and its command.
