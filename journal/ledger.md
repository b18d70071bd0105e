# The ledger: whole epochs, and what a row costs

## The problem

The billing job rewrites about 3 million `bills` every 10 s from up to 1,000 writers, adds 4 million `intervals` every
15 minutes, and adds a few rows to tables that never expire. Readers need whole epochs, the tables as of any kept
epoch, and each epoch's changes. The aim was 250 ns of CPU and 30 bytes a row, a lookup under 50 ms and `max(epoch)`
under 5 ms at p99. **The bytes and the lookup were reached. The CPU was not, and `max(epoch)` only in the billing job's standard
run (2.6 ms), not beside this benchmark's 120 writers.**

## The design

The alternatives here were weighed on paper, and their figures are estimates. Only the chosen ones were built.

- **One list of runs serves the present, the past and the changes.** A run covers a range of epochs, and any two are
  apart or nested. A read as of E takes the fewest runs that cover the epochs up to E, and `_changes` are the runs that
  no merge made. So a row is written once, and expiry is a rule that the catalog applies at each commit.
- **A commit checks all of its epoch's transactions at the start**, and from then on none can be aborted. So a commit
  that has begun can always finish. A repeat is compared by a digest, for every kept epoch and at least 256.
- **A file is one Parquet row group of at most 16,384 rows, read whole.** Large files would need a footer fetched and
  cached first. The price is that a projection saves decoding but not reading.
- **Lists of files leave the catalog at the first merge**, for an index in the store. Two hours of 1 s epochs from
  1,000 writers would otherwise be 7 million entries a table. Extents are counted by table, for the same reason.
- **A reader pins a version, and moves the pin every 5 s.** A statement costs one query, and no command.
- **Tokens are not stored.** They would take about 1.7 bytes a row, and an integer's hash is a few multiplications.
- **Writers and merges share one radix sort.** A merge sorts the keys of a window of all runs, and decodes the other
  columns only of files in which a row wins.
- **A merge takes at least 8 runs, and a run joins once the newer ones hold twice its rows.** By the policy's own test,
  a table rewritten whole has at most 8 runs and under 0.15 rewrites a row. A month of `intervals` has at most 24 runs
  and 6.2 rewrites a row.

## Measurements

`cargo bench -p weir-cli --bench ledger`: five machines on one 32-core computer, 3 million keys, 120 writers,
200 epochs, keeping 10. Other builds and tests kept the load between 34 and 170, which inflates CPU times and tails by
an amount that we did not measure. Each line is one run. The client asks again 10 ms after each pair of answers, so it
takes few samples during a stall.

| queried with epochs | load | epochs | one key, p50 / p99 | `max(epoch)`, p50 / p99 | stored, one copy |
| --- | --- | --- | --- | --- | --- |
| 10 s apart | 34-109 | 21-30 | 9.1 / 27 ms | 1.4 / 9.7 ms | 1,545 MB |
| | | 191-200 | 8.0 / 27 ms | 1.2 / 6.4 ms | 1,576 MB |
| 2 s apart | 64-170 | 21-40 | 11.9 / 113 ms | 1.5 / 19 ms | 1,631 MB |
| | | 181-200 | 12.2 / 184 ms | 1.4 / 26 ms | 1,723 MB |

The run at 2 s came first, and missed both limits. That is five times the job's pace, so we made 10 s the default for
the queried epochs. Pace and load both differ between the runs, so they do not tell which of the two mattered.
`--queried-interval 2s --queried-epochs 20` repeats the first.

A third run, at a load of under 15, gave 10.4 / 25.5 ms for one key and 1.8 / **7.0 ms** for `max(epoch)` in epochs 21 to
30. We stopped it before its last epochs. So other work on the computer does not explain the miss. The answer itself is
cached, but each needs a round of the voters, and we suspect that this waits while all writers encode and sync at once
on the same computer. We have not shown that.

CPU in ns a row. "Writers" includes making up the rows; stores and voters include their idle cost.

| options | writers | compaction | stores | voters | in all | bytes a row, 3 copies |
| --- | --- | --- | --- | --- | --- | --- |
| none | 254 | 74 | 212 | 48 | 587 | 84 |
| `--writers 5 --epochs 30` | 213 | 58 | 90 | 21 | 382 | 82 |
| `--writers 5 --epochs 70 --one-in 10 --interval 1s` | 227 | 298 | 237 | 128 | 890 | 162 |

Short epochs cost more: no run hides another, so compaction writes each row about once more.

Later, on an idle 8-core virtual machine, `--epochs 40 --queried-epochs 5` gave 0.7 / 2.6 ms for `max(epoch)` (worst 55 ms)
and 5.4 / 13.8 ms for one key, taking the worse of early and late. A row took 433 ns: writers 210, compaction 51, stores
140, voters 32. Merges of short epochs have since been put off: see [cost-of-durability.md](cost-of-durability.md).

## What we got wrong

- **We expected encoding to be the cost.** In the first profile 26% of all CPU was the kernel zeroing pages, and the
  delta encoder 6%. The likely cause is that mimalloc returns memory between bursts. Over 20 epochs at load 70-90:

  | environment | writers | stores |
  | --- | --- | --- |
  | none | 280 | 271 |
  | `MIMALLOC_PURGE_DELAY=30000` | 185 | 302 |
  | `MIMALLOC_ALLOW_THP=0` | 227 | 225 |
  | both | 195 | 182 |

  These predate the stores' direct I/O. The tables above use neither setting.
- **Extents of 64 MB or 10 minutes would have defeated retention.** One of 120 writers fills that in about 100 epochs,
  so keeping 10 would have kept 100 on disk (arithmetic, before any run). An extent now spans a quarter of the retention.
- **The first merge could only stop between tokens.** A table keyed by tenant and user would have had to merge a
  whole tenant in memory. Rows of one token are now ordered by a 64-bit rank, and a file's entry has its first.
- **A prepare took two commands**, one to confirm its bytes. It now confirms them itself. At this load we could not see
  the difference in the voters' CPU (44-61 ns a row before, 48-56 after).
- **The test for the planted bug `ledger-shows-epochs-out-of-order` expected a reader to notice it.** Under random
  faults the coordinator noticed first, so the test failed though the bug was caught. It now has a story of its own.

## Left open

- A snapshot or a merge that lasts long keeps the retired files of all tables for that long.
- One node does a whole merge, however large.
- A plan lists all of its files in memory, about 80 bytes each, which adds up over a whole `_changes` of short epochs.
- Writers whose tokens overlap are merged correctly, with one open file for each.
- Tables cannot be altered or dropped.
