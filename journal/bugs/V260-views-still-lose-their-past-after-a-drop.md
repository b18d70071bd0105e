# Views and sinks still lose their past in silence, after a `--drop` of expired records

**Found by** an independent test of V250's fix, just before the release. Each needs expired records. None needs a fault, or 0.2.0.

| how it shows | cause, by reading `views/src/planner` | script in `checks/known` |
| --- | --- | --- |
| A view joins whole groups with partial ones, and loses a column: 10,100 becomes 100 | Any partial node that its forerunner read anywhere is excused | `view-that-loses-a-column-…`, `view-of-whole-and-partial-groups-…` |
| A whole view takes the name of a partial one, and falls to 100 | Removed views are forerunners only of new names | `promoted-view-…` |
| A renamed view whose old name is used again loses its past by another's drop | The same | `renamed-view-loses-its-past-…` |
| A new view that joins both kinds shows 100 for both | What a plan lacks is counted by topic | `new-view-that-joins-a-partial-one-…` |
| A sink moves between two views of one query: the view has 1,020 rows, and the sink 20 | A sink's signature goes by its node | `sink-that-moves-to-a-twin-view-…` |
| A renamed column makes a partial view pass for whole, and a sink that moves to it deletes 1,000 rows | The marks are computed afresh | `renamed-column-…` |

**Fix.** V214 and V250 each mended the cases that were known. This time the guessing was deleted: see [a view's past](../a-views-past.md).
No `--drop` lets a backfill lack records, and no new or changed view or sink may use state that an earlier release may have built from only some.

**Tests.** The scripts became the tests of `sqljob/tests/pasts.rs`, which set up a job as 0.3.0 stored it.
