# V134: going back was refused, and a new reader could not use the job's groups

**Found by** an independent test of the fix for [Q11](Q11-one-record-fails-a-view.md), which caused both.

**How it showed.** Once records had expired, an upgrade to the very same old file was refused. So was one that took a column from the reader of a plain view, or added a second reader. With the `--drop` that the refusal advised, a total fell from 10,100 to 100.

**Cause.** Since Q11, each reader computes a fallible plain view for itself, so its nodes depend on what it reads and on the job's history. The planner looked only at the direct predecessor, and only for the plain view's own nodes.

| option | verdict |
| --- | --- |
| Expand only plain views without state | A bad row in a group that nobody reads would fail a view again |
| Match aggregates and joins with supersets in the old plan | Each operator needs a rule of its own |
| Share whenever that spares a topic, unless the state serves only views that fail | Built first. See below |
| **Plan for itself first, and share if that is refused or the upgrade drops records** | Chosen |

**Fix.** An unchanged statement is looked for in the reserve too. A view notes which columns of plain views it has computed, and a later reader tries those *excerpts* as stand-ins (`planner/sharing.rs`).

**The first fix was wrong,** as an independent test of it showed in four ways. A working view divided by zero once it shared, in a row that its own condition leaves out. Groups counted as unsound though a row failed above them, and failed ones in reserve as sound.
Worst, a view moved in silence onto groups that a `--drop` had let lack records, and 10,100 became 100. Q11's fix had that too. A view now notes that it is partial, and one that had all records is not offered such state.

**So was the second, in part.** The next independent test moved a view that already lacked ten records onto groups that lacked a thousand. And a view that gained a column got the very nodes of a partial one.
A view now tries its own state first, and the planner refuses to give it others' partial state without a `--drop`.

**Cost.** A plan has two more optional fields, which 0.2.0 ignores. An upgrade is planned both ways, and checked twice if they differ.

**Later.** See [V210](V210-a-passing-fault-made-a-view-share.md), [V211](V211-a-reader-with-a-condition-lost-its-groups.md), [V212](V212-a-shared-reader-failed-on-a-row-that-it-leaves-out.md) and [V214](V214-a-view-lost-a-past-that-the-job-had.md). The choice to share is still made for the whole job, and takes no account of failures.

**Tests.** `views/tests/views/sharing.rs`.
