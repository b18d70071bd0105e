# An upgrade judged old records again

**Found by** an independent test of windows in SQL, at `2c403a07`.

**How it showed.** No upgrade here asked for a `--drop`.

| the upgrade | what happened |
| --- | --- |
| Renamed a source and changed its delay | A closed window went from 1 to 1,001, and its sink corrected it |
| Gave a source its first watermark | A total fell from 1,001 to 1 |
| Brought back a source that had been removed | A record counted, and `rejects` still listed it |
| Did the same on Apache Kafka, after one record from a clock that was ahead | 100 of 101 records left the view, and `rejects` was empty |
| Added a column to a source with `dedup_by` and a start, on Apache Kafka | A total fell from 2 to 1 |

**Cause.** The checks compared the new file with the previous one, and guessed from that whether the verdicts would repeat. The list of rejects also took it for granted that a source which comes back rejects what it did before.

**Fix.** [The decision](../which-records-count-after-an-upgrade.md) has the options. The check has moved from the planner to the admission (`catch_up/verdicts.rs`), which knows how far the job has read. It concerns only a source that reads such records again.
A source that comes back lists its late records again.

On Apache Kafka, a source with `dedup_by` can no longer take the place of another such source at all, unless it starts after all that was read. It was allowed while the cluster was younger than `dedup_for`. But the replay makes every id new, so a later rightful reuse was dropped, and an upgrade that stayed staged could outlast the condition.
Handing the ids on with their times would allow it again. That was not built: ids are timed by a clock of the engine that has no way to take a time from outside.

**Cost.** That refusal, and those of the decision.

**What is left.** Any changed source with `dedup_by` may count another copy of an id that lies in several partitions, as the manual says. A source that was removed at cluster version 1 has left no trace, and lists its rejects again.

**Tests.** `sqljob/tests/windows/upgrades.rs`, with the planted bugs `switch-trusts-a-new-source` and `returning-source-lists-no-late-record`, and `a_source_whose_ids_may_have_been_used_again_cannot_be_changed`. `checks/upgrades --idle` reports counted rejects and uncounted records on `2c403a07`.
