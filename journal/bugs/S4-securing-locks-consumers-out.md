# S4: securing a cluster locked its consumers out of their groups

**Found by** an independent test of the operator's tools.

**How it showed.** A consumer came back with a password after its cluster was secured, and got `GROUP_AUTHORIZATION_FAILED`.

**Cause.** All clients of an open cluster have the id that, on a secured one, means the holder of a certificate. So their groups counted as the operator's.

**Fix.** Such a group has no owner, unless the holder of a certificate founded it or has joined it. The first user to join it or commit to it becomes its owner. An administrator who only moves its offsets does not. Holds stay the administrators'.
Marking the groups of an open cluster instead would have left out all that 0.2.0 stored.

**Cost.** It needs cluster version 2. Nothing stored at version 1 tells the two cases apart. So a group that a certificate's holder made then is open to its first user too, until that holder joins it again.

**Test.** `a_group_of_an_open_cluster_goes_to_the_first_user_who_uses_it` in `catalog/src/log/tests/users.rs`.
