# U6: Apache Kafka lost a whole partition, and the job went on

**Found by** an independent test of outside systems.

**How it showed.** Kafka was restored from before a topic grew. The lost partition's 100 payments were sent again, and counted twice.

**Cause.** A reader checks its fingerprint and the witness groups when it connects to a partition's leader. One that does not exist has no leader, so its reader waited in silence.

**Options.** The coordinator could notice, as it looks for new partitions. But it looks only every 5 s, and epochs may commit meanwhile. The reader hears of it with its first look for leaders after the restore, as early as it would of any other loss.

**Fix.** A reader fails if the topic lacks a partition of which something was read. A returning source is refused if a partition is gone, or ends before the job's offset.

**Cost.** A broker that has not yet heard of a new partition can cause one more recovery.

**Test.** `the_job_stops_if_kafka_comes_back_without_a_partition_that_it_has_read` in `crates/operations/cli/tests/kafka_losses.rs`.
