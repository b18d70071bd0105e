# New topic ids and lost leader epochs stopped clients that worked with 0.3.0

**Found by** an independent test with real clients, at `2c403a07`.

**How it showed.**

1. A franz-go member read on in a recreated topic, but none of its commits was stored, and its program saw no error. Its successor read all 200 records again.
2. After the way back to 0.3.0, a franz-go consumer never read again from a partition whose leader had moved.
3. After the upgrade from 0.3.0, franz-go and librdkafka 2.2 hung in the same way, in any topic that 0.3.0 had made again.
4. If one record of an aiokafka producer failed while its topic was deleted, it could never write to that partition of the next topic.

**Cause.** Clients remember what they were told under a name, and 0.3.0 had told them no id and, for recreated topics, an epoch. franz-go fails its own commits once the id differs, and ignores metadata whose id or epoch has gone. The release changed both facts under running clients. aiokafka uses up a sequence number for a failed record, and never begins a new epoch.

| for the id, by reading franz-go 1.22 | verdict |
| --- | --- |
| List `Fetch` 13, so that it fails loudly, as on Apache Kafka | The manual promises that a consumer goes on, and it did with 0.3.0 |
| Give franz-go no id, as 0.3.0 did | Each one that runs against `2c403a07` has an id, and would hang at the upgrade |
| Give all clients one id for a name | Jobs of other clusters, and any client that fetches by id, rely on a new one |
| **Give franz-go alone one id for a name** | It starts as the id that the name has at the raise to version 4, and passes to each later topic (`catalog/src/log/lineage.rs`). For a new name it depends only on the name and the cluster, so a restore keeps it too |

Below version 3, franz-go gets no id. Other clients keep theirs, since one of them mixes topics up without.

**Epochs.** A name that 0.3.0 made again keeps its epochs, by 0.3.0's own formula while the cluster can go back to that. They are left out at version 3, which a cluster reaches only with a release that has none, and can go back to. `OffsetForLeaderEpoch` is listed only while such a name exists, because franz-go reports an error if it cannot check its position. It also gives back one of the guards that were deleted: a position in the topic before is sent to offset 0.

**aiokafka.** In a name that has had another topic, its stream may begin at any number, once it has sent that one batch five times and no other. A first thought was to rely on the five tries alone. But they are counted for the stream, so the fifth could be the second of two batches in flight, and the first would be lost. The second version allowed it to every client, and failed the test that guards librdkafka, which reports a missing batch as delivered. So it is only for a client that has aiokafka's name, or no known name and its greeting.

**Cost.** franz-go may show another id than other tools do. Each broker keeps a second map of ids.

**What is left.**

- A cluster that runs `2c403a07` and is still at version 2 has told franz-go ids, and has no epochs. Its franz-go consumers must be restarted after the upgrade, or the version raised to 3 first. Nothing records which release a client has met.
- A franz-go client with both another software name and another client id is not recognised.
- aiokafka stays stuck if a record failed and the *same* topic is brought back, as it does after any failed record, on Apache Kafka too.
- A consumer without epochs that has been paused since a recreation under 0.3.0 still sends the very request of a sound one.

**Tests.** `a_name_keeps_the_id_and_the_epochs_that_it_had_at_the_raise_to_version_4` in the catalog. In the log's simulated tests, the last two of `topic_ids.rs` and the last of `recreated.rs`.
