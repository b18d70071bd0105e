# L1: a deletion that had timed out destroyed the topic that was made later

**Found by** an independent test of the log.

**How it showed.** An admin client's `DeleteTopics` timed out, in an outage of 15 s or while its broker was paused for 6 s. The operator deleted the topic with another client, made it again, and had 100 records acknowledged.
Then the first request arrived, and the topic was gone. A late `retention.ms` did the same. In the simulator, so did `DeleteRecords`, and late creations and growths took effect too.

**Cause.** Only requests about groups were dated by their connection ([A8](A8-offset-goes-back.md)). Those about topics looked a name up whenever they arrived.

**Fix.** A8's rule is now the log's one rule (`catalog/src/log/lateness.rs`): a connection may undo only what no other has done since it opened. All six requests that change a topic become one command, `ChangeTopic`,
which has the connection's date. `topic_requests.rs` says what undoes what, and docs/log.md has that as a table. A request counts even if it found nothing to change, such as a deletion of no topic.
The catalog keeps the last 8,192 such writes, and one that stands for all older ones. A connection whose broker has been down since it opened changes no topic at all.

**Options.**

- *Any change by another connection overtakes.* Then an admin client could not delete a topic that another had made since it connected. librdkafka sends no admin request twice, whatever the error. So only what would really be undone counts.
- *One mechanism with `intents.rs`.* Both compare the catalog's present with what the sender had seen. But an intent is one number for the whole cluster, which works because `weir` starts over by itself. Kafka's clients do not. They stay two.
- *Answer with a retriable error, and date the connection anew.* A second old request may lie behind the first, and arrive a round trip after the answer. Only closing gets rid of it.
- *Ask whether the client is still there,* or close connections that miss TCP's keep-alives. librdkafka keeps the connection after it has told its caller of a timeout, and a proxy answers keep-alives. Not built.

**Wrong guess: that one client is one connection.** sarama, kafka-python and aiokafka send a change of settings to any broker, and do not repeat it. One client that set `retention.ms` three times would have overtaken itself.
So for these, and for settings only, connections with one client id count as one. And librdkafka deletes records at their leader but topics at the controller: a loop of create, trim and delete failed in 11 of its 12 later rounds.
The broker now closes such a connection as soon as the topic is made again (`api/line.rs`). `checks/clients/admin_cases.py` has both cases.

**Cost.** It needs cluster version 2. A live client on an older connection is refused once, as docs/log.md lists, and Apache Kafka would not refuse it. That includes one client that makes a topic again and then trims it by another old connection,
if it is sarama or has not trimmed the topic by that connection before. A change whose outcome is unknown now closes the connection, where it got `REQUEST_TIMED_OUT`.

**Left.** Each of these is byte for byte a plain use that must work, so the choice is between the two. All need a delay before the broker, or one that does not get the broker marked down.

- A request that was never tried again, followed by something that it does not reverse: the first creation of that name, another setting, or records. `a_late_deletion_that_was_never_tried_again_spares_the_first_topic_of_its_name` is expected to fail.
- A late setting from one of the three clients above, after a later one under the same client id.
- From a client that waits for no answer, a late creation or growth on a connection that is held up whole. Jobs create their topics in that way.

A late `Produce` may still appear, also in a topic that was made again, as docs/log.md says of any write without an outcome.

**Test.** `log/tests/simulated/late.rs`, above all `nothing_that_was_meant_for_a_deleted_topic_reaches_the_next_of_its_name`.

**Later.** This fix refused several plain uses. [Their fix](L1-plain-use-was-taken-for-late.md) replaces the closing of connections above, and tries again at what is left.
