# V252: a view cannot leave its failing groups for those that 0.2.0 added

**Found by** an independent test of upgrades in SQL. It came with the fix for V214.

**How it showed.** A view failed on a column of a plain view, and went on failing once it no longer read that. No record had expired.

**Cause.** Its own plan has the groups of a view that an upgrade of 0.2.0 added, which may lack records. The planner does not see the log, so it prefers sound groups, with their failure. Since [V250](V250-a-view-still-lost-its-past.md) it does so for a new view too.

**Not fixed.** It was found just before the release, and no fix was built. The plan that does not spare the log could keep its own groups and note a doubt, which the log would settle.
But a doubt is settled only by whether records have expired, not by whether any were compacted away. So that alone would trade an error for a wrong total.

**Tests.** `changed-view-cannot-leave-its-failing-groups.py` and `after-going-back-a-view-cannot-leave-its-failing-groups.py` in `checks/known`, which are expected to fail. The second needs no 0.2.0, since [V251](V251-going-back-makes-a-first-view-doubtful.md) makes groups doubtful too.

**In 0.4.0** a changed view is planned as in a first job, since the search is [deleted](../a-views-past.md). The second script then passed, and `a_changed_view_has_the_nodes_that_it_would_have_in_a_first_job` replaces both.
