# V81: a consumer that picks its own partitions skipped the start of a topic that was made again

**Found by** the author of [L5's second fix](L5-consumer-outlives-its-topic.md).

**How it showed.** It fetched on from its old position. If the new topic had got that far, it skipped all before, in silence.

**Cause.** Both topics count from 0, and a fetch names its topic by name.

| option | judgement |
| --- | --- |
| begin the new topic where the old one ended, as after a restore | The only one that covers every client. But the promise checker reads P114 as offsets from 0, P25 allows no such gap, and programs seek to small offsets or take the end for a count. Not built |
| do that only if a reader is alive | Whether one is shows only at its next request, and the first record may come before. Offsets would depend on a race |
| refuse offsets that the new topic has not given to anybody | Its producers have been given all of them, and may seek there |
| give all topics epochs in their metadata | Clients ignore metadata whose epoch has gone back, as it can in a restore |
| **give them only to topics that were made again, and serve `OffsetForLeaderEpoch`** | Chosen. A client that checks its epoch hears that it ended at 0, and goes there. It needs no memory in any broker |
| **remember where each connection stood** | Chosen for the other clients, and for one that has yet to ask for metadata. A fetch that goes on from there gets `OFFSET_OUT_OF_RANGE` once |

The second needs the consumer to stay with its broker. Small topics took turns among the brokers by their first partition's id, so a topic that is made again now inherits that turn.
A member may be handed a partition at the very offset that it had before. So an offset that a live group has committed in the new topic passes.

**Measured** on three machines, in one run each. Consumers were paused while their topic was made again with 100 records, and once more with 150, when both leading brokers were killed too.

| client | of 100 | of 150 |
| --- | --- | --- |
| before: Java 4.1, franz-go, kcat, the newest confluent-kafka, kafka-python | 30 each | 50 each |
| the same, now | 100 each | 150 each |
| librdkafka 2.8.0, now | 100 | 150 |
| librdkafka 2.3.0, now | 100 | **50** |
| librdkafka 2.1.1, now | 100 | 200, so some twice |

Why the last two fail on a new connection was not traced.

**Cost.** It needs cluster version 2. Each fetch of another client than Weir's looks its partitions up twice more. A connection keeps about 80 bytes for each, up to 4,096.
A consumer that seeks on purpose to just where it stood was reset once ([V171](V171-a-seek-passes-for-a-former-position.md)). The epochs stalled clients that outlived a restore, until [V170](V170-a-restore-took-announced-epochs-back.md).

**Left.** A client without epochs that comes by a new connection sends just what a new consumer does that seeks, so only other offsets could help it.
`a_consumer_with_neither_epochs_nor_its_old_connection_skips_nothing_of_the_new_topic` is expected to fail. Until its next fetch, such a client can also commit its old position, if the new topic has reached it.

**Tests.** In `log/tests/simulated/outliving.rs`, both seen to fail: `a_connection_that_fetches_on_from_its_former_position_is_out_of_range_once` and `a_consumer_that_checks_its_epoch_is_sent_to_the_start_of_the_new_topic`.
In checks/clients: `*-reads-all-of-a-topic-that-was-made-again`.
