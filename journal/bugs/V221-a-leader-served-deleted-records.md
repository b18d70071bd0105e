# V221: a leader went on serving records that kafkajs had deleted

**Found by** an independent test of the log. [L9's fix](L9-kafkajs-gets-one-leader.md) caused it.

**How it showed.** 15 s after `deleteTopicRecords` was confirmed, librdkafka read 210 of those records.

**Cause.** kafkajs sends all partitions to one broker, and only that one looked up their new starts. The leaders had the records in memory, and a fetch confirms only the layout. So it would be with any client, if a partition moved during the deletion.

**Fix.** Before it answers, the broker sends each other leader a `ListOffsets`, which has that look the bounds up (`tell_leaders` in `log/src/api/deleting.rs`). If one does not answer, its partitions get `REQUEST_TIMED_OUT`.

**Rejected.** A new version of the layout for each deletion would need cluster version 2, and have every broker read all partitions.

**Cost.** One connection to each other leader, for such a request.

**Test.** `another_leader_serves_no_record_whose_deletion_is_confirmed` in `log/tests/simulated/one_leader.rs`.
