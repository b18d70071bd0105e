# Watermarks in SQL: state is freed, and no answer changes

## The problem

Of 125 public pipelines, 37 had windows, and 44 declared a watermark. None ran as written. Respelled with `date_bin`, none ever freed a window, and an interval join compared each event with its key's whole past.

The rule for all that follows: **an epoch of a view is a batch query over a prefix of the log, and whatever else it depends on is published with the epoch.** So PostgreSQL can judge it.

## Spelling

Other engines' functions are rewrites in the binder (`dialect/binder/foreign.rs`), each a line of PostgreSQL's SQL. They apply only to jobs, and only to what PostgreSQL refuses, so no stored plan changes.
`regexp_extract` is the one new kernel: Java takes the first alternative that matches, and PostgreSQL the longest.

`HOP` is a `UNION ALL` of one projection for each window. A join with `VALUES` would keep every row on one worker. An operator of its own would need its own rules for keys and frontiers.

Times as numbers are an option, and no guess. Accepting them everywhere would also give a kept source other verdicts when it reads its topic again.

**Wrong guess.** I first made a record's partition and offset a key of its source. A job can move to a copy of its topic and keep its state, and two records may then share both.

## Which records are late

| option | verdict |
| --- | --- |
| Below the source's watermark, as in Flink and in jobs in Rust | The verdict depends on where barriers fall and on which partition is read first |
| Behind its own partition's earlier records | Chosen. It is a window function over offsets |
| For an idle or new partition, a floor from a published offset | It needs a list of floors for each partition, in the checkpoint and in the ledger |
| For all partitions, the previous epoch's watermark as a floor | Chosen. It changes nothing for a partition that held the watermark, and `epoch_offsets` already says from which offset it counts |

So no safety rests on what is taken for idle. Sources stand still from a barrier until all stages have ended the epoch, so each worker knows the floor before its next record. An assertion guards that.

A backfill does not judge lateness again. The state that remembers dropped repeats by their offsets remembers late records too, and forgets them when they expire.

A changed source does judge again, and no longer knows which partitions were idle. A test by a user changed only `idle_after`, and closed windows took in records that had been rejected.
So that length is no part of the source's id, and any other change needs a `--drop`. I first let some pass, [wrongly](bugs/three-doubts-about-upgrades.md#a-renamed-source-judged-late-records-again). The same test stopped a `HOP` with one record of 9999-12-31. A watermark's time must now lie in the years 1000 to 8999.

`now()` is the median of the workers' clocks, and never goes back. The log's time stands still when nothing is appended, and the cluster's running time falls behind with each stop. One worker's clock would let one wrong clock empty a view for good. A job may have one worker, so it has [since](bugs/one-clock-decided-what-cannot-be-taken-back.md) become the voters' time.

## What is freed

`views/planner/frontiers.rs` gives a column a *frontier* if no later change can have a lower value there. A frontier is the least of some formulas over watermarks, and is computed by running those formulas on the watermark. So `date_bin`, `date_trunc` and casts need no arithmetic of their own, and the cut is exact.
A group with such a key, and a join's row that is below the least partner to come, get *deadlines*. Those are stored in the node and hashed into its id, so a later planner that sees more makes other nodes. Nodes without deadlines have the ids that they had.

`EMIT ON WINDOW CLOSE` and `now()` are one operator, a gate that has nothing but timers.

| how to find what is due | verdict |
| --- | --- |
| Go through all keys | It costs the whole state, each time that the watermark moves |
| Timers under keys of their own | They would lie on other workers than the entries, and need one more exchange |
| Partition by 1,024 buckets, each with its keys' entries and their timers in order | Chosen. The operators are unchanged, behind an adapter of their entries. A key costs one more write in each epoch that changes it |

A join still compares a row with all that its key has kept. That is now a bounded range, but it includes a whole epoch's rows, so catching up on a backlog with few keys is quadratic within each epoch.

## The past of state that was freed

Such a node never gives history from what it has left ([a view's past](a-views-past.md)).

| option | verdict |
| --- | --- |
| Each view gets its own copy of such nodes | Views of views would compute all twice, for ever |
| Read the table of its materialized view, in the upgrade's first epoch | Chosen where there is one. Without it no sink or reader could be added after the log's retention. The checkpoint names the table only if the view had an answer, since changes are held back otherwise |
| A twin that frees nothing takes the history of the node's inputs, and is emptied afterwards | Chosen for all others. To the rules of upgrades the node is then one without state, so refusals and their advice needed no change |

A new node frees nothing until the history is over, unless all that it reads is new and so comes in order.

## Figures

All 35 recipes of Flink's cookbook and Nexmark's q0 to q22 were given to `weir explain`. Only `CREATE TABLE`, its options, generated columns and `INSERT INTO` were changed. The earlier build also had its types and backticks translated, and `WATERMARK` left out.

| | cookbook | Nexmark | both, of 58 |
| --- | --- | --- | --- |
| before | 8 | 6 | 14 |
| after | 19 | 18 | 37 |

Of the 21 that are left, four have temporal joins, three sum floats, three have frames or `lag`, and two each have sessions, user functions and nested values.

Two workers took ten equal stretches of events, of 2,000 keys at 1,000 events for each second of event time. These are single runs on a busy computer. The new build had its SQL crates unoptimised, so only the trends compare.

| view | build | events | state, first and last stretch | workers' µs an event, first and last |
| --- | --- | --- | --- | --- |
| a count for each key and 10 s | after | 10 million | 77 kB, 78 kB | 17.5, 15.9 |
| an interval join of 1 s | before | 500,000 | not measured | 6.0, 67.8 |
| | after | 500,000 | 293 kB, 291 kB | 54.8, 60.4 |

With budgets of 32 MiB, the two counting workers' memory rose from 88 to 194 MiB over the first six stretches, and then stayed there.
Both builds gave the join the same 62,731 rows, by count and sum.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a name that is dropped or used again | Times go by the source's id, and begin anew with a source that is new. `watermarks` keeps the last row of a source that is gone |
| a backup and a restore | Partitions' times, watermarks and `now()` are in the checkpoint. No test restores them |
| expiry and compaction | The offsets of late records go when those expire |
| a floor on a view's table | The table then gives no past. The upgrade is refused with a second source, even if the log has all records: workers must agree on where a past comes from, and the checkpoint does not know of floors |
| a rescale, a crash, and an upgrade of the job | Drawn in `sqljob/tests/windows`, where PostgreSQL judges every epoch, its rejects and its watermarks. A recovery starts the wait for idleness again |
| a rolling upgrade | Watermarks and `now()` need cluster version 3. `TUMBLE` and `HOP` alone plan to what 0.3.0 runs |
| a slow bucket, or a full disk | As for any state |
| a second job, or few rights | `watermarks` is a table of its job like any other |

The story `meeting` runs no job in SQL.

## What is left

- A row of a join whose condition fails for a pair outside the range, and that is later taken back, can leave its failure counted. That needs an input that updates, and the failing condition before the range.
- The status does not say that a partition holds a watermark back. Only `watermarks` does.
- Sessions, as-of joins, frames, `unnest` and sums of floats are still refused.
