# V254: the advised drop did not give a changed view the groups that lack records

**Found by** an independent test of upgrades in SQL.

**How it showed.** A source had been changed with a drop, so all groups lacked the same records. A view then gained a column that another's groups had. With the advised drop it fell from 10,200 to 100. If it was renamed too, it kept its total.

**Cause.** A view that keeps its name was never offered others' partial state, even if the only other choice was the log, which lacks more.

**Fix.** If its best plan has nothing but the log, it searches again, with the partial state of dropped topics. Offering that from the start could have taken a view off its own sound groups.

**Limit.** A view that keeps some state, and reads the rest from the log, does not search again.

**Test.** `with_a_drop_a_changed_view_prefers_groups_that_lack_records_to_the_log` in `views/tests/views/pasts.rs`. The tester's script failed before the fix.
