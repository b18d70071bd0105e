# V134: going back was refused, and a new reader could not use the job's groups

**Found by** an independent test of the fix for [Q11](Q11-one-record-fails-a-view.md), which caused both.

**How it showed.** Once records had expired, an upgrade to the very same old file was refused. So was one that took a column from the reader of a plain view, or added a second reader. With the `--drop` that the refusal advised, a total fell from 10,100 to 100.

**Cause.** Since Q11, each reader computes a fallible plain view for itself, so its nodes depend on what it reads and on the job's history. The planner looked only at the direct predecessor, and only for the plain view's own nodes.

| option | verdict |
| --- | --- |
| Expand only plain views without state | A bad row in a group that nobody reads would fail a view again |
| Match aggregates and joins with supersets in the old plan | Each operator needs a rule of its own |
| Plan for itself first, and share only if that is refused | A `--drop` for another view would then cost this one its past |
| **Share whenever that spares a topic, unless the state serves only views that fail** | Chosen |

**Fix.** An unchanged statement is looked for in the reserve too. A view notes which columns of plain views it has computed, and a later reader tries those *excerpts* as stand-ins (`planner/sharing.rs`).
The upgrade asks the coordinator which views fail, so that a new condition can still leave a bad row out. This replaces planning each upgrade twice.

**Cost.** A plan has one more optional field, which 0.2.0 ignores. A reader that shares state shares its later failures.

**Left.** A reader that needs groups which the earlier one's condition left out needs the log, since the job does not have them.

**Tests.** `views/tests/views/sharing.rs`.
