# V246: a follower that cast `epoch` in a `WITH` was not told that its view had changed

**Found by** an independent test of the fix of [V142](V142-a-follower-with-a-join-was-not-told.md). The other cases came from reading that code.

**How it showed.** After an upgrade removed two keys, `WITH c AS (SELECT a, epoch::int AS epoch FROM v_changes) SELECT … WHERE epoch > 6` gave rows, and neither deletions nor `72000`.
So did a `WITH` that has a `LIMIT` or `random()` and is read twice, and a recursive one with `UNION`.

**Cause.** The check assumed that a condition on a column made of `epoch` alone reaches the scan, and it does not. And a `WITH` of the other kinds is run by itself, behind a table that the check did not look into.

**Fix.** A condition on any computed column counts as hidden. The check enters such a `WITH`, and all conditions outside it count as hidden too. Of a recursive one, every column does (`sql/src/source/conditions.rs`).

**Cost.** Such a query is refused after its view has changed even if its bound is later than the change, since the scan cannot know. Put the bound inside the `WITH`. Nothing on a reading's path.

**Test.** `a_reader_of_changes_is_told_when_an_upgrade_has_changed_their_view`.
