# A named epoch gained rows in `log_gaps` after a restore

**Found by** an independent test of the operator's tools.

**Cause.** Gaps show before their epoch does, since they are facts about the log. That was done for chosen epochs too.

**Fix.** A chosen epoch shows no later gap. Comparing with the head would not do, since a named epoch is the head until the restored job commits. So the snapshot knows whether it was chosen, and so does the key of kept answers. It costs nothing.

**Test.** The story of consumers that live through restores, in `cli/tests/operate/incarnations.rs`.

**Left.** The rows of an *earlier* restore follow today's topics, so at a named epoch they come and go with a topic.
