# A late batch came back in a recreated topic

**Found by** seed 5000498 of the story in which features meet, at `2c403a07`. It was the only failure among 460 new seeds of that story.

**How it showed.** A producer's first batch was stored and acknowledged. The topic was deleted and created again. A copy of the request, which the network had kept for over a minute, then arrived, and the new topic had two of the deleted one's records.

**Cause.** A request names its topic, and the new topic has no sequence numbers, so it takes any batch that counts from 0. The guard against [delayed requests](../../docs/log.md#delayed-requests) covered changes and commits, but not writes. Later batches were safe, since they lie behind a gap.

| considered | why not |
| --- | --- |
| Call the story wrong, since the Kafka protocol names only the topic | The manual says that a recreated topic has none of the former records, and that a late retry adds nothing |
| Answer such a batch as a repeat | A client may count from 0 again with equal records. It would be told that they are stored, and they would be in the deleted topic only |
| Treat it as a gap, until the client insists | Insisting also lets the *second* batch carry on from the deleted topic, and the first would be lost |
| Go by `Layout::last_remaking` | An undeletion does not set it |
| **Have the client show that it is still there** | |

**Fix.** `log/src/api/late_batches.rs` looks at a first batch if its connection is older than the broker's layout, or has had no answer yet. If a deleted topic of that name has begun the stream, the older connection is closed, and the new one gets a retriable error.

The first version would have stopped Weir's own producer for good. That reconnects after every error, so each retry was a connection's first request. It now asks for metadata first, once it has been told that nothing was stored.

**Cost.** None in a cluster without a deleted topic. Otherwise such a request asks the voters once for each of its topics, and reads sequence numbers only if that name has had another topic.

**What is left.** Only the last 16 deleted topics of a name keep their streams. A request that no topic has stored, and one of a producer that is not idempotent, can still arrive in the new topic.

**Tests.** `a_batch_that_a_deleted_topic_has_stored_does_not_arrive_late_in_the_next` and `weirs_own_producer_shows_that_its_first_batch_is_not_late` in `log/tests/simulated/late.rs`.
