# L3: a late deletion or reset of a group undid a confirmed commit

**Found by** an independent test of the log.

**How it showed.** `DeleteGroups` timed out in an outage, and was repeated with another client. A consumer joined, committed 100 and left. Then the first request erased that, and the consumer's next run skipped 50 records.

**Cause.** A tool's request passes for newer than all that members wrote, so that [a stopped group can be reset](live-group-is-reset.md) on an old connection. That hid the operator's second try as well.

**Fix.** It passes for newer only if no other outsider has changed or deleted the group since its connection opened, and its broker has not been down (`Log::admit_to_group`).
The group notes its last outsider, and deletions are noted by id in [L1's kind of table](L1-late-deletion.md). The user's one mark for removals would have let the deletion of any group refuse the reset of every other.

**Cost.** It needs cluster version 2. Of two tools that reset one group in turn, the one on the older connection has to ask again.

**Left.** A request that is held up before the broker and never tried again still lands after the members have gone. It is the very request of `a_group_that_has_stopped_can_be_reset_and_deleted_on_a_connection_of_any_age`.

**Test.** `a_late_deletion_or_reset_of_a_group_undoes_nothing_that_members_did_after_the_next_try` in `log/tests/simulated/late.rs`, with all nine pairs of deletion, removal and reset.
