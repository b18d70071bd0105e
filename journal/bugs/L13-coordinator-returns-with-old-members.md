# L13: a coordinator that came back fenced a group's live static members

**Found by** an independent test of the log.

**How it showed.** A group's coordinator was paused. Its static members were restarted, and went on at another broker. When the first came back, both got the fatal `FENCED_INSTANCE_ID`.

**Cause.** A broker forgot a group only if it was asked about it while another coordinated it. So it still had the former members, and would have taken their commits too.

**Fix.** With each new layout, a broker forgets the groups that it does not coordinate. That alone would not do: a paused broker may never see the layout in which it was down.
So it forgets all groups when the layout says that it has come back. And before it fences a member, it makes sure that its layout is the newest.

**Cost.** The groups of a broker that was marked down, however briefly, join again. The layout says so only from cluster version 2.

**Test.** `a_coordinator_that_comes_back_knows_none_of_its_former_members` in `log/tests/simulated/static_members.rs`.
