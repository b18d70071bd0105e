# The coordinator's decisions ignored who can reach the bucket

**Found by** an independent test of the engine and the bucket, at `2c403a07`.

**How it showed, and why.**

1. *While the bucket refused writes, no machine was quarantined.* Before it blames a machine, the coordinator has another pass a probe. That still wrote to the bucket, although the job has learnt to do without. So every wait passed for a general outage.
2. *One broker that could not reach the bucket held a backlog up for ever.* It answered each fetch with `KAFKA_STORAGE_ERROR`, and greeted each new connection. A greeting counts as an answer, so the worker reported no wait.
3. *A worker that came back during an outage stopped all commits.* The coordinator began a generation with more workers, and the newcomer had to read its keys from the bucket.

**Fix.**

1. The probe reads. It lists four objects and needs one of them, since a single unreadable object says nothing of the bucket. Asking for an object that does not exist would have been cheaper, but passes when all real reads are refused, as with a revoked key of encryption. That would have quarantined brokers for the next reason.
2. A broker whose read fails runs the same probe. While that does not pass, it marks its answers to Weir's own readers, for which its greetings then count for nothing (`kafka/consumer/ends.rs`). The usual rule for a partition that is not read then applies. The first version took every storage error for no answer. The simulator showed that a backlog in unreadable objects then had two sound machines quarantined within 30 s.
3. The job begins no generation by choice unless the bucket has answered a read since the checkpoint before, or the state has no object (`coordinator/objects.rs`). That covers more workers, leaving a slow machine, handing over from one, and trying without a starved worker.

| considered for the third | why not |
| --- | --- |
| Go by the workers' `bucket_problem` | It is also set while only writes or deletions fail, and is unset for the first 5 s of a silence |
| Ask the bucket when a move is due | Each move would wait one more interval |
| **Go by the reads that each epoch makes anyway,** and ask only after an epoch without any | |

**Cost.** While writes fail, one listing and up to four reads for every other epoch, and the same for each object that a broker or a ledger node fails to read. During an outage the job stays on a slow machine, however late it is.

**What is left.** An outage that begins within an interval of a move is not seen in time. A change that an operator asks for is carried out even in an outage.

**Tests.** `a_bucket_that_refuses_writes_excuses_no_machine`, `a_broker_that_alone_cannot_read_the_bucket_loses_its_partitions`, `no_machine_is_quarantined_for_a_backlog_that_none_can_read` and `a_worker_that_returns_in_an_outage_joins_once_the_bucket_can_be_read` in `simulation/tests/traps/bucket_ailments.rs`.
