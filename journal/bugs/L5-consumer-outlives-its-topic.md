# L5, the rest: a consumer that outlived its topic committed its old offset into the next

**Found by** an independent test of [L5's fix](L5-late-commit-into-a-new-topic.md).

**How it showed.** With no fault, a librdkafka consumer had read 60 records. Its topic was deleted, made again and given 100. Closing the consumer, as the manual said to, committed 60 there, and its successor got 40.

**Cause.** L5's fix closed the consumer's old connection, and the consumer sent the same offset on a new one. The request was not late. The position in it was.

| option | judgement |
| --- | --- |
| date a member's commit by its generation | the deletion itself starts a round, and a cooperative consumer keeps its positions through that |
| drop every subscriber when a topic is deleted | it loses the commits in its other topics, and a client may then commit as no member |
| **note which topic each member was assigned** | chosen for members |
| **put the partition's id into each batch, as the leader's epoch** | chosen for the others. It is all that a client sends back of what it has read |

**Fix.** When partitions are assigned, the coordinator notes each topic's identity (`Member::positions_in`). That note lasts through a round if the member says that it still owns partitions there.
Once the name means another topic, the member's commits there and its heartbeats get `ILLEGAL_GENERATION`, on which a client drops its positions and joins again.
A commit whose epoch names a former partition gets the same (`api/epochs.rs`). Weir's own client gets no epochs, since it would treat them as Apache Kafka's.

**Cost.** One question to the voters for each round. No format changes, so it works at cluster version 1.
A member that keeps running reads again whatever it had not committed, even what it has read of the new topic since its last heartbeat.
The epochs disturbed no client in a run with two brokers killed: librdkafka (2.1.1, 2.3.0 and the newest, with pauses and seeks), Java's and kafka-python each read 2,000 of 2,000 records once, from partitions that they had picked.

**Left.** A consumer that picks its own partitions, and sends no epoch, cannot be told from a tool that sets an offset. One that keeps running fetches from its old position, as on Apache Kafka. See [V80](V80-kafka-go-commits-into-a-topic-made-again.md) and [V81](V81-a-position-outlived-its-topic.md) for what was done later.

**Tests.** In `log/tests/simulated/members.rs`: `a_member_commits_nothing_in_a_topic_that_was_made_again_until_it_has_dropped_its_positions` and `a_consumer_that_is_no_member_commits_only_what_it_read_in_the_present_topic`.
In checks/clients: `confluent-python-consumers-outlive-their-topic`.

**The fix shut a static member out for good,** as an independent test of it found with Java's client 3.1. That drops its id when it starts over, which passed for a restart, and a restart inherited the former run's positions.
It now keeps only those that it claims. The test is `a_static_member_that_starts_over_commits_in_the_topic_that_was_made_again`.
