# A restore got new ports because the cluster had once been moved

**Found by** an independent test of the fix for [R3](R3-a-rehearsal-took-a-renamed-clusters-ports.md), which caused it.

**Cause.** The ports were free only if every folder that had ever had them was deleted, and the closed pilot was kept.

**Fix.** A restore that takes the ports forgets the folders that had them before. One that is started again casts its anchor anew.

**Test.** `a_closed_folder_that_a_cluster_was_moved_from_does_not_keep_its_ports_from_a_restore`.
