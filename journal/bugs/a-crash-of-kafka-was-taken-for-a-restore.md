# A crash of Apache Kafka was taken for a restore

**Found by** an independent test of the connectors, with three brokers of Kafka 4.1.

**How it showed.** All brokers were killed, which lost no byte, and one came back late. The job failed, said that Kafka had been restored from a backup, and advised starting over.

**Cause.** The job's witness groups seemed to have gone back. Unless a request asks for stable offsets, Kafka 4's coordinator answers as of its partition's high watermark. After a crash that is a checkpoint of up to 5 s ago, until all replicas in sync have fetched.

**Fix.** Weir's client sends `OffsetFetch` 7 with `require_stable`, as the consumers of Java and librdkafka do. To ask twice before believing in a restore would only have made the false alarm rarer.

**Cost.** The answer waits until the coordinator's writes are replicated. Every supported Kafka has that version, and so has Weir 0.3.0.

**Test.** The coordinator of `kafka/src/consumer/leader_tests/witness.rs` refuses any other request.
