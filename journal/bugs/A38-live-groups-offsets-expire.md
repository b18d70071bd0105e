# A38: a live group's offsets expired

**How it showed.** By reading: a group that committed nothing for 7 days lost its offsets, though it had members. Its next consumer would skip records, or read them again.

**Cause.** Members are known only to a broker, and the catalog went by the last commit.

**Fix.** A new member, and a heartbeat every ten minutes, renew the group in the catalog with a commit of no offsets (`claim` in `log/src/api/groups.rs`).

**Test.** `a_groups_offsets_expire_only_once_it_has_had_no_members_for_that_long` in `log/tests/simulated/groups.rs`. It fails with the heartbeat's renewal taken out.

**Cost.** One command for each new member, so joining needs the voters, and one for each group every ten minutes. The voter's journal has format 4.

**Attack.** Only read, apart from that. Nothing was found.
