# V250: a view still lost a past that the job had

**Found by** an independent test of the fix for [V214](V214-a-view-lost-a-past-that-the-job-had.md), in five ways. Each was silent and final.

| how it showed | cause |
| --- | --- |
| An upgrade added a view with the advised drop, and took the `WHERE` from another. That fell from 1,010 rows to 10 | A view counted as unchanged if its last node existed. But that was the source, and the view's rows were new. Nor did a new sink count as needing the drop |
| With the drop for a new view, one that gained a column fell from 10,100 to 100 | The drop also let it onto groups that lack records, and the last check counted only views that read the topic again |
| A view was renamed and gained a column, while one that lacked records was removed. It had the same fall, with no drop | The nodes of all removed views together counted as its own |
| The same with a pure rename, where 0.2.0 had added the other view | The same, and its own state of unknown soundness raised no doubt |
| A new view showed 100, beside 10,100 in one with the very same query | No ranking preferred sound state to that of an upgrade of 0.2.0 |

**The common cause.** The last check asked about particular ways to lose records, and took all forerunners for one.

**Fix.** `planner/losses.rs` replaces it. For each view and its sinks, it lists the topics that the finished plan may lack, by a replay or by partial or unknown state. It compares those with each forerunner by itself.
A loss needs `--drop 'past of VIEW'`, unless it is covered by a drop that only this view needs. A view is unchanged if its name, last node and key are, and no column's name has moved.
Doubts about state of 0.2.0 are raised for each forerunner too, and a view with a new name prefers sound state.

**Options,** weighed by reasoning. Matching new names to removed views by their nodes would spare some refusals, but the fourth case has the very nodes of the wrong one.

**Cost.** Renaming a view that lacks records is refused if another view of its topic is renamed or removed at once. A new view can now meet [V252](V252-a-view-cannot-leave-its-failing-groups.md). No format changed.

**Tests.** Six in `views/tests/views/pasts.rs`, from `a_drop_for_a_new_view_moves_no_other_onto_groups_that_lack_records` on. All failed before.
