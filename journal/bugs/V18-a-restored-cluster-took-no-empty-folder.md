# After a vote had moved, a restored cluster started no machine from an empty folder

**Found by** an independent test of the operator's tools. `weir add` hung. The fix for V2 caused it.

**Cause.** `weir up` writes the plan into an empty folder. A folder with a plan and no note of its deployment was taken for one of the original's.

**Fix.** A plan counts only in a folder that a machine has claimed, and a claim notes the deployment first.

**Test.** `a_restored_cluster_takes_new_machines_after_a_vote_has_moved`.
