# V222: a group was described as empty after its coordinator had failed

**Found by** an independent test of the log.

**How it showed.** A member was busy when its coordinator was killed. kafkajs's `setOffsets` found the group `Empty`, joined it and committed, and the member got 40 of 100 records.

**Cause.** `DescribeGroups` went by the broker's memory. The catalog knows that members may yet come, and refuses outsiders, but kafkajs commits as a member.

**Fix.** A broker that knows no members asks the catalog whether it would refuse an outsider (`AwaitsMembers`). If so, the state is `PreparingRebalance`. `ListGroups` still says `Empty` then, by which no client is known to reset a group.

**Cost.** It needs cluster version 2, and one more query for each group without members that is described.

**Test.** `nor_is_it_described_as_empty_meanwhile` in `log/tests/simulated/live_groups.rs`.
