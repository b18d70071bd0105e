# L14: groups of static members skipped a round that they needed

**Found by** an independent test of the log.

**How it showed.** Nobody read some partitions, for good, in a stable group. Either a cooperative member had crashed while it gave partitions up, or a topic had grown and the members were restarted, the leader last.

**Cause.** A static member that restarts with the same topics gets its old partitions without a round. In both cases its former run owed the group a round, and its successor did not know.

**Fix.** The round is skipped only if the members' assignments cover all partitions of their topics. Following each way in which a client can owe a round would have fixed only the two that were known.

**Cost.** A group whose assignor leaves partitions out on purpose has a round at each restart. A static member's first join asks the voters once more.

**Test.** `a_restart_starts_a_round_if_a_partition_is_nobodys` in `log/tests/simulated/static_members.rs`.
