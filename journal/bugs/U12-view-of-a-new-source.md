# A view of a new source appeared from part of its backlog

**Found by** an independent test of upgrades in SQL.

**How it showed.** An upgrade gave a source to a topic that held 3 million payments, and had the view `unpaid` look there. The view was shown at once, and its sink sent 1,478 reminders for paid invoices.

**Cause.** New parts were held back only while a reader was on its way back to the checkpoint's offsets. A new source has none. A returning source had the same hole, for what came while it was away.

| option | verdict |
| --- | --- |
| Wait until the reader is at the end of each partition | Under steady input that may never be so at a barrier |
| Note the ends when the upgrade is checked, and save them | Needs a new format, and records come between the check and the switch |
| Each generation asks for the ends, until the views have been shown | Chosen. A later end is as right as an earlier one, so nothing is saved, and it works at cluster version 1 |

**Fix.** `sqljob/src/backlog.rs`. A source that is new, changed or back holds the new parts until it has been told where its partitions end, and has read up to there.

**Cost.** One question for each worker and new source. A recovery while the view catches up moves its goal to the new ends. A cluster's first job is not held back: its views follow the input from the start, as `epoch_offsets` says.

**Test.** `a_view_of_a_new_or_returning_source_waits_for_its_backlog_through_a_rescale` in `sqljob/tests/backlog.rs`, with the old behaviour as a planted bug.
