# Old and deleted rows came back, once a topic of Apache Kafka had grown

**Found by** an independent test of the connectors.

**How it showed.** A topic grew from two partitions to four as the manual says, and all 1,000 rows were then changed or deleted. An upgrade added a column to the source, and rows went back to their old price, deleted ones included.

**Cause.** A changed source reads all partitions again at once, and the last arrival won. The order that the first reading had seen was kept nowhere.

**Fix.** The job keeps what it has seen of the topic's order (`sqljob/src/sightings.rs`), under the topic's name, so a changed source has it too.
Where it has seen nothing, as after a restore from before the earlier records were read, the key fails its views and names both records. [The design](../order-of-keys.md) has the options and costs.

**Tests.** `a_topic_of_apache_kafka_that_grew_keeps_its_latest_rows_when_it_is_read_again` in `cli/tests/sql_jobs.rs`, and in the simulator two tests of `sqljob/tests/keys.rs`.
