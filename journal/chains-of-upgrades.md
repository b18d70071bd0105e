# A seeded test of chains of upgrades

**Problem.** A running job in SQL matched PostgreSQL in 31,000 comparisons, but changing one gave a dozen wrong answers (U1 to U16). Each had a script, and nothing tried their combinations.

| option | verdict |
| --- | --- |
| More of the simulator's storm | It replays exactly, but has no Apache Kafka, no SQL front end and no `weir upgrade`. Its judge is Weir's own operators, and it cannot run 0.2.0 |
| Real processes, with PostgreSQL as the judge | Chosen: `checks/upgrades`. A seed of twelve upgrades took 21 to 30 s on a busy machine |

Which views lack which records after a `--drop` depends on the nodes that they share. Modelling that would copy the planner. So a chain that accepts a loss also gives that source a new column, and all of its views then lack the same.

## What it found

Seeds 0 to 16 on 0.2.0, the odd ones on Apache Kafka. All 17 failed. The bugs are named from the steps before each finding.

| bug | seeds | finding |
| --- | --- | --- |
| U1 | 6, 8 | views never catch up, after a topic was made anew. Seed 16 stalled too |
| U2 | 5, 7 | a wrong view, after its topic was compacted |
| U7 | 4, 8, 12, 14, 16 | old and deleted rows of a primary key |
| U13 | 0 to 11, at least | a misled follower |
| [V92](bugs/V92-a-returning-source-repeated-its-rejects.md) | 0, 1, 4, 5, 7, 9, 10, 11, at least | a repeated reject |
| U15 | 9 | a view kept its old query, when only the apostrophes of a constant changed |

With U1 to U16 fixed, seed 0 still found V92. With that fixed, seeds 0 to 9 found nothing.

## What it misses

Its topics are small, so a view nearly always catches up in one epoch: one of some 1,800 readings met one that had not. Long replays are left to `sqljob/tests/replays.rs`. It has one machine, and no job in Rust.

## With windows

No source had a watermark, so the chains could not see [a renamed source that judged late records again](bugs/three-doubts-about-upgrades.md#a-renamed-source-judged-late-records-again). `--windows` now draws watermarks, closed windows, a join within a range of time, and renamed sources. It is an option, so that the old seeds keep their steps.

The check works out lateness and watermarks from the records, and takes neither from Weir. That is possible only because no partition is idle or added, which leaves those cases to `sqljob/tests/windows`.

On the code before the fix, each of the seeds 0 to 14 found an unasked change, and nothing else. After it, the seeds 0 to 19 found nothing. All ran once, on Weir's own log.
