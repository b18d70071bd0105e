# E6: dropped views went unnoticed, and sweeps kept an old interval

**How it showed.** Readers got "does not exist" under "All is well", and "permission denied" after a restart. And after an interval of 1h was set back, nothing was deleted for six hours.

**Cause.** Views were made again only by the fence, without grants. The sweep's period was read once.

**Fix.** Before each decision, the coordinator makes missing views again with the grants that it last noted (`postgres/src/grants.sql`). The sweep starts over when the interval changes.

**Test.** `crates/testing/tests/sinks/postgres/views.rs`, `views_that_were_dropped_come_back_with_the_next_epoch_and_with_their_grants`, and `crates/simulation/tests/traps/bucket.rs`, `sweeps_follow_the_interval`.
Seen to fail first. Both first reproductions now find nothing.

**Cost.** Four small queries before each decision.

**Left.** Grants on single columns, the right to grant, and a grant that was made since the last epoch do not come back. The first reproduction makes such a late one.

**Attack.** The late grant was reproduced: `a_view_comes_back_with_a_grant_that_was_made_just_before_it_was_dropped` in `views.rs` is expected to fail. Likewise, a right that was revoked since the last epoch
would come back with the view. That and the rest were only read.
