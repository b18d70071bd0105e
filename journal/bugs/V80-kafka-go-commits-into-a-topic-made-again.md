# V80: a member of kafka-go committed its old offset into a topic that was made again

**Found by** an independent test of [L5's second fix](L5-consumer-outlives-its-topic.md).

**How it showed.** With no fault, a member fetched 60 records, and committed them 10 s after the topic had been made again. Its successor got 40 of the new topic's 100.

**Cause.** That fix trusts a member once it has joined again. kafka-go does so in the background, keeps its id, sends no epoch, and commits whatever its application hands it.

**Fix.** The layout now says where the deleted topics of a name ended (`catalog/src/log/forerunners.rs`). Two kinds of commit get `ILLEGAL_GENERATION`:

- From anybody, an offset that a deleted topic had reached and the present one has not. That alone mends the script, but not a commit that comes after the new records.
- From a member that syncs as kafka-go does, any offset between its last commit in the deleted partition and that partition's end (`log/src/group/readings.rs`). One outside that range can only be from the new topic, and ends the doubt.

| rejected | why |
| --- | --- |
| admit only offsets that the member was sent from the new topic | kafka-go has fetched ahead by then, and from another broker than its coordinator |
| apply the second rule to all clients | the others answer the error by joining again and reading from the start, for ever |
| begin the new topic where the old one ended | see [V81](V81-a-position-outlived-its-topic.md) |

**Cost.** It needs cluster version 2. The layout has 8 bytes more for each partition of such a topic. A member of kafka-go that had never committed in the deleted partition is refused until it restarts, or has passed the old end.
A tool cannot set an old offset before the new topic has reached it.

**Left.** The coordinator keeps this in memory. If the member has had to join under a new id since, only the first rule holds.
It then sends just what a new member does that has read the new topic so far. `nor_does_it_if_it_has_lost_its_coordinator` is expected to fail.

**Tests.** In `log/tests/simulated/outliving.rs`, both seen to fail: `a_member_whose_positions_outlast_rounds_commits_none_that_the_former_topic_may_have_given_it` and `nobody_commits_an_offset_that_only_the_former_topic_had`.
