# K16: which copies of an id count depends on the order of reading (open)

**Found by** the project itself, by reading. Now reproduced in the simulator.

**How it shows.** With a horizon of 24 hours, an id has copies at hours 0 and 25 behind a backlog, and one at hour 23 in another partition. Only that one counts. In the order of their times, the other two would.

**Cause.** A record is judged when it is read, and partitions are read at their own paces.

**The attempt** is the commit "Try counting an id's copies alike in any order of reading". An id kept the times of all its copies, and one passed if that raised the number which would count in the order of their times.
That number does not depend on the order, and two copies counted. But they were those of hours 23 and 25: a record and its repeat, two hours apart. That is worse, and each repeat also made the state grow. It was taken out.

**Why no rule can do it.** Let the partition of hour 0 be out of reach, or far behind, while an epoch covers the copy of hour 23. That epoch must count it, since for all it knows there is no other. Output is never taken back.
So either no epoch covers a record until every partition has been read up to its time, or the copy that is read first counts. The first would let one partition's backlog or outage stop all output.
It would also hold every record back while batches with earlier times may still appear, for which ids now get ten minutes.

What holds in any order: no two copies that count are within a horizon of each other, and each that is dropped is within one of a copy that counts. What was committed stands through any crash.

## On Apache Kafka

An id that is used again after its horizon is dropped if the job reads both uses in one backlog. Take two runs while the job is down. In one, 25 hours pass between the uses. In the other, a repeat follows at once,
but Kafka's clock has jumped by 25 hours. The topic has the same bytes in both, and the second must count once. [Believing Kafka's clock](a-jump-of-kafkas-clock-forgot-ids.md) was the earlier design, and counted repeats.

**Tests,** in `testing/tests/dedup.rs`. `the_copy_that_was_appended_first_counts_in_any_order_of_reading` and `on_apache_kafka_an_id_that_is_used_again_within_one_backlog_counts_again` are expected to fail.
`in_any_order_of_reading_just_those_copies_are_dropped_that_lie_within_the_horizon_of_one_that_counts` is the one that the attempt failed.
