# V171: a seek in a topic that was made again passed for a former position

**Found by** an independent test of [V81's fix](V81-a-position-outlived-its-topic.md), which caused it.

**How it showed.** A consumer has read 60 records. The topic is made again with 100, and the consumer asks for offset 60 on purpose, on the same connection.
It got `OFFSET_OUT_OF_RANGE` once. With the default `auto.offset.reset=latest` it went to the end, and read 0 of 40. One that only went on did the same, and read 0 of 100.

**Cause.** The broker took the fetch for one that goes on from the former topic. That error also kept a client from checking its epoch, which would have sent it to the start.

**A failed attempt** looked for a difference between the two fetches. With librdkafka 2.17.0 there is none: both have -1 as their last fetched epoch.

**Fix.** The client knows the difference, since a seek drops its position's epoch. So the broker has it decide (`check_fetch` in `log/src/api/outliving.rs`).
A fetch with an old epoch gets `FENCED_LEADER_EPOCH`. The client asks for metadata, checks its position if that has an epoch, and is then served.
That is only for Java, librdkafka from 2.8, and franz-go, and only if the connection reached its position by reading records. Sending an epoch proves nothing, as sarama does so without checking.
A client that has not learned the epoch after ten seconds of asking is treated as before.

**Measured** on three machines, once each, with the default reset. The topic was made again with 100 records, and then with 150.

| client | seeks: of 40 and 50 | before | goes on: of 100 and 150 | before |
| --- | --- | --- | --- | --- |
| Java 4.1 | all | 0 and 0 | all | 0 and 0 |
| librdkafka 2.8.0, and the newest | all | 0 and 0 | all | 0 and 90 |
| franz-go 1.22 | all | 0 and 0 | all | all |

franz-go at first got nothing. Its greeting has a version that the broker does not serve, and it sends no other. So it is known only by its default client id.

**Cost.** Such a consumer waits for one more round of metadata, 1.5 s with librdkafka. Nothing changes for a topic that was never made again.
**One case got worse.** A consumer that has sought to its own position in the *former* topic, and read nothing since, has no epoch. If it next fetches when the new topic has got that far, it goes on there, as in 0.2.0. With `earliest` it had started over.
So does librdkafka if it is assigned its own `position()` again, as a later independent test found: it checks no position at `assign` (`checks/known/consumer-that-takes-its-partition-back-skips-in-a-remade-topic.py`). The fix stays, since without it every such consumer that only went on was sent to the end by default.

**Left,** and no fix exists short of offsets that no two topics share, which V81 rules out. That consumer sends the same bytes as one that seeks in the new topic. So does one that checks no epochs and goes on, which is why its seek is still refused.
Expected to fail: `a_consumer_that_has_lost_its_epoch_by_a_seek_in_the_former_topic_skips_nothing_of_the_new_one` and `a_consumer_that_checks_no_epochs_may_seek_to_its_former_position`.

**Tests.** In `log/tests/simulated/outliving.rs`: `a_consumer_that_checks_epochs_learns_the_new_one_and_may_then_seek_to_its_former_position`, and the two after it. In checks/clients: `confluent-python-goes-on-or-seeks-in-a-topic-that-was-made-again`.

**In 0.4.0** this guard, its tests and the cases that it left are gone: [a recreated topic goes on above its name's offsets](a-recreated-topic-goes-on-above-its-name.md).
