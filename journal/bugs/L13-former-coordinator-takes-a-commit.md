# A coordinator that came back took a former member's commit

**Found by** an independent test of the log, from reading the code. The simulator then showed it.

**How it showed.** A commit lay in the socket of a paused coordinator. The group moved, and got another member. The broker resumed, and the commit changed that live group's offset.

**Cause.** The broker read the request before it heard of the new layout, and the catalog believed any broker that called a client a member. The connection's date helps only once the new member has committed that partition.

**Fix.** A member's command names the version of the layout by which its broker coordinates the group. The catalog refuses it if the brokers have changed since. The broker then catches up, and judges the request again.
Asking for the layout before each commit would cost a round trip, and leave a gap before the command. Asking only whether the broker had been down would miss a group that moved for a quarantine or a new broker.

**Cost.** It needs cluster version 2. A commit that crosses a change of brokers is sent to the voters twice.

**Test.** `a_coordinator_that_comes_back_takes_no_commit_that_a_former_member_left_with_it` in `log/tests/simulated/members.rs`.
