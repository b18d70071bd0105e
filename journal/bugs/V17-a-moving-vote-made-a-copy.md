# A disk that was lost while a vote moved closed the cluster as a copy

**Found by** an independent test of the operator's tools. The fix for [R6](R6-copied-folders-passed-for-the-original.md) caused it.

**Cause.** With three voters there is no quorum between the two events, so the leader noted two new folders at once. That is the sign of a copy.

**Fix.** The folder of a vote that is moving counts neither way. Forgetting it when the move begins was rejected: a new leader may still have the predecessor's report, and would note that again.

**Test.** `a_disk_that_is_lost_while_a_vote_moves_makes_no_copy`, in the catalog.
