# A group waited for ever for its leader's assignment

**Found by** an independent test that compared the log with Apache Kafka, at `2c403a07`.

**How it showed.** A leader sent heartbeats, but never its assignment. The group stayed in `CompletingRebalance`, and no member read anything.

**Cause.** Only the phase of joining had a deadline.

**Fix.** The assignment has the same one, the members' longest rebalance timeout. The leader is then expelled, and the others join again. Kafka expels every member that has not asked for its partitions, but only the leader holds anybody up. A new coordinator starts the time afresh.

**Cost.** None.

**Test.** `a_leader_that_only_sends_heartbeats_is_expelled_once_its_assignment_is_overdue` in `log/tests/simulated/members.rs`.
