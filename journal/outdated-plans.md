# Views that keep a plan with a mistake

**Problem.** An unchanged statement keeps its stored nodes, since a deletion has to undo its insertion. So a correction of the planner or of a kernel reaches only new and changed views. Six wrong answers were corrected at once, and an operator had no way to tell which running views had them.

| considered | why not |
| --- | --- |
| Plan such views again in the next upgrade | That needs a backfill, which is refused once records have expired. An unrelated upgrade would be blocked, or would correct a sink's records unasked |
| A detector for each mistake, on the stored nodes | Each is another special case that must stay for ever. A stored join does not say which of its keys came from `=` |
| **Plan the file afresh as well, and name the views whose ids differ** | |

`weir upgrade`, also with `--check`, prints those names. Changing the statement builds the view again.

**Cost.** An upgrade plans its file twice. The list also has views whose plans differ harmlessly, such as a `GROUP BY TUMBLE` of a time that is never `NULL`, or a view that 0.2.0 planned, and the readers of all those. So the message points to the changelog, and does not call them wrong. The list is empty if the file cannot be planned afresh at all.
