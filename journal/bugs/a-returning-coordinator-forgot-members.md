# An outsider could reset a group whose coordinator had left and come back

**Found by** the promise check: `refusals`, seed 8001, broke P91. During a partial cut, a client that was no member overwrote a live group's offset, and then deleted the group.

**Cause.** The catalog notes which broker knows a group's members, and believes that broker when it says that none is left. A broker in quarantine stops coordinating, and forgets its members, but keeps its session.
If it came back before a member had reached the next coordinator, the catalog still named it, and it knew of no member.

**Fix.** A broker remembers that it has forgotten members, for their session timeout or until one joins. Meanwhile it does not vouch that the group is empty.
Distrusting the named broker after any change of brokers would have needed no memory. But a group that had stopped properly could then not have been reset for a session timeout.

**Test.** `live_groups.rs` slows the coordinator's links until it gives the group up, and mends them. With the planted bug `log-forgets-displaced-members`, which is the old code, the deletion succeeds.
The earlier test stopped the coordinator, which so got a new session.
