# A view and its sink had different pasts

**Found by** an independent test of clients and connectors.

**How it showed.** With `--drop 'expired records …'`, renaming a column or adding a sink left the view 1,000 rows and its sink 100. Renaming the view did the reverse.

**Cause.** They are separate parts. One was kept, and the other read what was left of the topic.

| option | verdict |
| --- | --- |
| Make both anew | An unchanged view would lose rows |
| Refuse | No sink could be added to an old view. It is what cluster version 1 does, where workers may be of two releases |
| Send the kept rows through the exchange | The kept part must stand still meanwhile, and could block that exchange |
| Copy from state to state on each worker | Chosen |

**Fix.** `sqljob/src/copying.rs`. It applies only with such a drop, since a replay also finds the rows that are too long.

**Cost.** The first epoch waits for the copy. A copied row whose JSON exceeds a record's 16 MiB is not caught as a failing row.

**Tests.** `a_view_and_its_sink_keep_the_same_rows_when_only_one_is_new_and_records_have_expired` and the one after it in `sqljob/tests/sinks.rs`.
