# V224: a consumer that had only resumed from its commit skipped the start of a topic that was made again

**Found by** an independent test of [V81's fix](V81-a-position-outlived-its-topic.md).

**How it showed.** The newest librdkafka picked its own partition, resumed at 50 in a quiet topic, and was paused. The topic was made again with more partitions, so another broker led. It got 30 of 80 records, and committed 80.

**Cause.** `OffsetFetch` gave no epoch, so the position had none until a batch was read.

**Fix.** It gives the partition's epoch, which need not be stored: a topic's offsets go with it. A request for all of a group's topics gets none. That is a tool's, which may copy the offsets to another topic or cluster, where the epoch would be wrong.

At first every client got it. An independent test found that librdkafka 2.1 and 2.2 then silently stop committing offsets that are stored without an epoch, since they compare epochs first. And a tool that named its partitions took the epoch to Apache Kafka, where Java's consumer then read nothing.
Now only a client that is known to check epochs gets one, and only as a member, or if it asks for stable offsets, as the consumers of Java and librdkafka do by default and their admin clients do not.

**Cost.** It needs cluster version 2. A client may ask once more, at its start, where that epoch ends.

**Left.** A position from a seek has no epoch ([V171](V171-a-seek-passes-for-a-former-position.md)). Nor has one at the latest offset.

**Test.** `so_is_one_that_has_only_resumed_from_its_commit` in `log/tests/simulated/outliving.rs`.
