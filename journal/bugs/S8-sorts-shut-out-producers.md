# A reader's sorts shut out producers

**Found by** an independent test under stress. Eight open cursors took a disk down to a twentieth, and no reading was acknowledged while they stayed open.

**Cause.** Queries and input each had a floor of free space, worked out in two places, and that of the queries was the lower.

**Fix.** A ledger node takes the store's own formula, and adds a twentieth. A share of the disk's size was rejected: a store goes by the most that it has seen free, so on a disk that others have mostly filled, no query could sort at all.

**Left.** The node measures at its start. If the disk is grown, its floor is the lower one until it restarts. At first it left out what the store holds, as an independent test of the fix found.

**Test.** `queries_leave_more_of_the_disk_than_producers_need` checks the floor that a real node's queries get. Filling a disk needs root, so only the finder's script does that.
