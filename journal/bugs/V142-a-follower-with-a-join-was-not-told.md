# A follower whose bound came from a join was not told that its view had changed

**Found by** an independent test of SQL answers. After an upgrade removed 5 of 10 rows, `v_changes JOIN epochs USING (epoch) WHERE committed_at > …` gave neither deletions nor `72000`.

**Cause.** The check of [U13](U13-follower-of-a-changed-view.md) took any scan without a visible lower bound for one that reads from the beginning. A scan does not see a condition in a join, in a subquery, or above a group or a window.

**Fix.** The planner marks the scans that are shown all their conditions (`sql/src/source/conditions.rs`). Any other that reads `epoch` and has no lower bound of its own is refused.
So is one whose condition mixes `epoch` with other columns. Refusing every scan without a bound was rejected, since `SELECT * FROM v_changes` is plain use.

**Cost.** Some such queries that follow nothing are refused too, after their view has changed. They would fail anyway once the first epoch has expired.
A query that says `epoch > 0` is still taken at its word, whatever it is joined with.

**Test.** `a_reader_of_changes_is_told_when_an_upgrade_has_changed_their_view`.

**Also left.** All references to a `WITH` share one `is_informed`, so one without a join excuses one with it. A review of the fix found that, and one run on real processes showed it. No fix has been tried.
