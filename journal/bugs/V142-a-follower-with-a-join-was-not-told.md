# A follower whose bound came from a join was not told that its view had changed

**Found by** an independent test of SQL answers. After an upgrade removed 5 of 10 rows, `v_changes JOIN epochs USING (epoch) WHERE committed_at > …` gave neither deletions nor `72000`.

**Cause.** The check of [U13](U13-follower-of-a-changed-view.md) took any scan without a visible lower bound for one that reads from the beginning. A scan does not see a condition in a join, in a subquery, or above a group or a window.

**First fix, which fell short.** The planner marked the scans that are shown all their conditions, and any other without a lower bound was refused. That left two holes.
A query that said `epoch > 0` was taken at its word, whatever it was joined with. And all references to a `WITH` shared one mark, so one without a join excused one with it.

**Fix.** The planner follows the column instead (`sql/src/source/conditions.rs`). If `epoch`, or anything made of it, chooses rows in a place that the scan is not shown, the table is marked, and one such reference is enough.
That includes a `FILTER`, a `CASE`, and a condition on a cast of it in a subquery, which two later tests found missing. A join to all of `epochs` that only dates the rows chooses nothing.

| option | verdict |
| --- | --- |
| Refuse every scan without a bound | `SELECT * FROM v_changes` is plain use |
| Refuse every join | A follower that joins its changes to another table could never make its first read |

**Cost.** Some such queries that follow nothing are refused too, after their view has changed. They would fail anyway once the first epoch has expired. Nothing on a reading's path.

**Test.** `a_reader_of_changes_is_told_when_an_upgrade_has_changed_their_view`, which fails on the first fix.
