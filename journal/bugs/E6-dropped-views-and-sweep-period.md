# E6: dropped views went unnoticed, and sweeps kept an old interval

**How it showed.** Readers got "does not exist" under "All is well", and "permission denied" after a restart. And after an interval of 1h was set back, nothing was deleted for six hours.

**Cause.** Views were made again only by the fence, without grants. The sweep's period was read once.

**Fix.** Before each decision, the coordinator makes missing views again with the grants that it last noted (`postgres/src/grants.sql`). The sweep starts over when the interval changes.

**Test.** `crates/testing/tests/sinks/postgres/views.rs`, `views_that_were_dropped_come_back_with_the_next_epoch_and_with_their_grants`, and `crates/simulation/tests/traps/bucket.rs`, `sweeps_follow_the_interval`.
Seen to fail first. Both first reproductions now find nothing.

**Cost.** Four small queries before each decision.

**Attack.** Grants on single columns and the right to grant did not come back. They do now: `a_view_comes_back_with_its_grants_on_columns_and_its_rights_to_grant` in `views.rs`, seen to fail first.

**Left, and why no fix is possible.** A view comes back with its grants as of the last epoch, so a later `GRANT` or `REVOKE` is undone. The first reproduction makes such a late grant.
`GRANT …; DROP VIEW …` in one transaction leaves the same database as `DROP VIEW …` alone, and no other session sees anything in between. Only an event trigger would, and that takes a superuser, which the job's role need not be.
`a_view_comes_back_with_a_grant_that_was_made_just_before_it_was_dropped` in `views.rs` is expected to fail, and so is `a_view_comes_back_without_a_grant_that_was_revoked_just_before_it_was_dropped`.
The same proof holds for `REVOKE`. Bringing a view back with no grants would be safe, but is the bug that was fixed here.

A second reader, who only read it, found no gap in that argument.
