# V214: a view lost a past that the job had

**Found by** an independent test of upgrades in SQL, in eight ways. It was the fourth test to get wrong totals from [this planner](V134-going-back-planned-a-view-otherwise.md).

| how it showed | cause |
| --- | --- |
| A view was renamed, with no `--drop`. It and its sink fell from 10,100 to 100 | Its own plan had the ids of groups that lack records, and forerunners were known only by name |
| A view lost a column, with the same fall | 0.2.0 had let those groups lack records, and did not note that |
| A view came to subtract another's groups. With the advised drop it showed 10,070, not 7,070 | The first state that spared any topic was taken |
| A plain view gained a column. With the drop for its new reader, an old one fell to 100 | A reader of a plain view's own nodes noted no columns |
| A view gained a column, and fell from 30,000 to 1,000 | A drop while another view caught up did not mark that one's groups |
| A view was refused groups that had all records. With the advised drop it showed 100 of 10,100 | A view that lacked other records read them too, and a mark covered all of a view's nodes |
| A renamed view of 0.2.0 and its sink fell from 1,010 rows to 10 | It was planned anew, so its sink counted as changed and had no rows to give |
| With a drop of `visits`, a view moved to groups that lack `sales` | Any dropped topic below a node excused it. Now each must be dropped that reaches it through no sound state |

**The common cause.** The planner took the first plan that would do, took state for whole unless it was marked, and let a drop for one view excuse all.

**Fix** (`planner/past.rs`).

- Candidates are ranked by how much of the past they lack, and the best is taken. A view's own plan is ranked too if it lands on others' doubtful state.
- State is sound, partial or unknown. A first job's is sound, an upgrade marks its own, and the rest is unknown.
- A view with a new name succeeds the views of its topics that the upgrade removes. A sink that moves is checked like a changed view.
- Moving to others' partial state needs a drop. So does moving to unknown state, if the topic no longer begins at 0.
- A last check reads only the finished plan. If a drop serves several views, each that has those records must be named: `--drop 'past of VIEW'`.

**Options,** weighed by reasoning. Marking a first job's views would change the released sample of a plan. Always preferring a view's old groups would keep it from leaving groups that fail.
Asking for `past of VIEW` in every such upgrade would refuse 0.2.0's documented use, where one view is changed, or a source.

**Cost.** Two more refusals, of which that for unknown state can be needless. A plan has two more optional fields, which 0.2.0 ignores.

**Limits.** A wholly new view that reads groups which lack records gets them as they are, if the job has no better. Records that 0.2.0 passed because they were compacted raise no doubt.

**Tests.** `views/tests/views/pasts.rs` and `sqljob/tests/pasts.rs`.
