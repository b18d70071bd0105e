# A primary key on a distant Apache Kafka made output late

**Found by** an independent test of the fix of [U8](U8-replay-after-growth.md), which had caused it.

**How it showed.** With six brokers 60 ms away and checkpoints of 1 s, nearly all records took over 2 s to appear. At 100 ms the barrier gave up waiting, and a deletion of a committed row failed its view.

**Cause.** Each barrier asks where the partitions end. That asked for metadata four times, and then the leaders one after another, each over a new connection.

**Fix.** `Client::bounds` asks all leaders at once, over connections that it keeps. That takes six round trips for any number of brokers. Not waiting for the answer would have lost the order.

**Cost.** One more connection to each broker, for each such source on up to 16 workers. Beyond a round trip of about 300 ms, the barrier still gives up.

**Test.** `crates/services/kafka/src/consumer/leader_tests/bounds.rs`.
