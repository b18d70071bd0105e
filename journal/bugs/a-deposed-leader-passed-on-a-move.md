# A deposed leader passed a given-up move on to a restored cluster

**Found by** `another_voter_that_a_restore_overlooks_does_not_pass_on_a_move`, which failed 4 times of 9 with the programs of 0.2.0.

**How it showed.** The restored voters never passed the boot gate. One had learnt of a move that the restore gave up, and looked for the first voter at the successor's address.

**Cause.** A restored voter ignores a newer one, unless that leads, since the cluster has then gone on. But a leader that has just lost its followers says that it leads until it notices.

**Fix.** The claim counts only once that voter has committed something since it first made it. Waiting out an election's timeout instead would rest on a clock.
The test then failed further on, 2 times of 6: the same leader had answered a supervisor, whose console was turned away from then on. A supervisor now forgets a history that was given up.

**Cost.** A lone voter that was told of a loss by mistake rejoins about a second later.

**Tests.** That one, unchanged, and `a_leader_shows_that_the_cluster_has_gone_on_only_by_committing`.
