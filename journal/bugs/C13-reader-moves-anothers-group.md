# C13: a reader could move or delete another's group

**How it showed.** One user moved the offset of another's live group from 5 to 1,000,000, and deleted the group.

**Cause.** The catalog knew who had founded a group, and did not check it.

**Fix.** Only that user or an administrator may commit to a group, join it or delete it. Joining founds a group too, so it is safe before its first commit. One without offsets goes three hours after its last member.

**Test.** `only_its_own_user_or_an_administrator_can_change_a_group` in `cli/tests/operate/doors/kafka.rs`. It fails with the fix taken out. The first reproductions now say that it is gone.

**Cost.** Two users can no longer share a group, and a group that an administrator founds is closed to readers. To hand one over, read its offsets, delete it, and commit them as the new user.

**Left.** A reader can take an id before its intended user does. That user is then refused, and misses nothing in silence.

**Attack.** A reader joined a group, deleted it, and stayed a member. The next user founded it without a refusal, and shared its partitions with that reader in silence. A new member now has those of other users
checked with the catalog, and dropped. `a_member_of_a_group_that_it_has_deleted_takes_no_partitions_from_the_next_owner` in `cli/tests/operate/doors/kafka.rs` was seen to fail first. (A member can no longer delete its group, so that test is now `a_member_of_a_group_that_it_does_not_own_…`.)
