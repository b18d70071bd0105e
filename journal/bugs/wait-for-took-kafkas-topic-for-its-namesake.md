# `weir.wait_for` took Kafka's topic for its namesake

**Found by** an independent test of the clients and connectors at `2c403a07`, and the third case by one of the ledger.

**How it showed.** For a job that reads Apache Kafka:

- After a restore of the billing job, every record was called lost, though it was billed.
- A wait for a partition that did not exist lasted an hour.
- A wait for a partition that had just been added was refused, if Weir's own log had a smaller topic of that name.

**Cause.** The ledger node looked the name up in Weir's own log, whichever log the job read. And `weir up` made billing's three topics there even for a job that reads Kafka, so each such cluster had namesakes, whose offsets jumped from 0.

| considered | why not |
| --- | --- |
| Refuse a partition that the epoch does not list | It may just have been added |
| Refuse it once a few more epochs have not listed it | The job's look at Kafka can hang while epochs go on, so that is a guess |
| Have the coordinator note the partitions in the catalog | That is as stale as the epoch, and needs a new cluster version |
| **Have the ledger node ask Kafka** | |
| Hide the namesake's rows of `log_gaps` in the catalog | The catalog does not keep the names of outside sources. The epochs' offsets have them, but those leave it when they are archived. The rows are also true of the topic here, which may have consumers |

**Fix.** `Layout::coverage` already tells whether an epoch has read the topic of Weir's log. If it has not, only skipped records count as lost, and the node asks all of Kafka's brokers how many partitions there are (`source/outside.rs`). It refuses only on an answer that it asked for after the call began, and waiters share one question. `weir up` no longer makes those topics for a job that reads Kafka, and a restore of a cluster without topics no longer asks producers to send anything again.

**Cost.** A ledger node now connects to Kafka, but only for a partition that the newest epoch does not list. A waiter then takes up to 3 s for each question if Kafka is silent. A record in a row of `log_gaps` costs one or two more queries of the catalog.

**What is left.** A cluster that has a namesake still shows that topic's jumps in `log_gaps`, until the topic is deleted.

**Tests.** `wait_for_goes_by_the_topic_in_apache_kafka_and_not_by_its_namesake` in `cli/tests/topic_identity.rs`, and `a_job_on_apache_kafka_reads_again_what_came_after_its_backup` in `cli/tests/operate/backups.rs`.
