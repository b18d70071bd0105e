# A named epoch gained rows in `log_gaps` after a restore

**Found by** an independent test of the operator's tools.

**Cause.** Gaps show before their epoch does, since they are facts about the log. That was done for chosen epochs too.

**Fix.** A chosen epoch shows no later gap. Comparing with the head would not do, since a named epoch is the head until the restored job commits. So the snapshot knows whether it was chosen, and so does the key of kept answers. It costs nothing.

**Test.** The story of consumers that live through restores, in `cli/tests/operate/incarnations.rs`.

**The rows of an earlier restore** were worked out from today's topics, so at a named epoch they came and went with a topic. A chosen epoch now has the rows of the topics that existed when it was committed (`catalog/src/incarnations/gaps.rs`).
A deleted topic's rows stay in the catalog until a later deletion finds that no such epoch can be chosen. Showing them at the newest epoch too would be wrong for a topic that is made again.
This needs cluster version 2. The test is `a_named_epoch_keeps_its_gaps_while_topics_come_grow_and_go`.
