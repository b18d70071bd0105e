# A2: a topic with tens of thousands of partitions was never read

**How it showed.** After a growth to 40,000 partitions the job read none of the new ones, their records expired, and the status said "All is well".

**Cause.** A broker reads no request that names over about 15,000 partitions, and Weir's client sent one again for ever. Lag counted only the partitions of the checkpoint.

**Fix.** The log refuses to give a topic over 4,096 partitions, with `INVALID_PARTITIONS` and a message that names the limit. That was already the limit of the setting `partitions`.
It lets one worker name a whole topic in one request, and `weir verify` three. A source now reports the ends of all partitions, and one that the job does not know counts as lag from offset 0.

**Test.** `one_worker_reads_the_largest_topic_that_the_log_accepts` in `testing/tests/retention.rs`, seen to fail first. `a_partition_that_the_job_does_not_know_counts_as_lag` in
`engine/src/coordinator/freshness/tests.rs`, seen to fail with the fix taken out. Both first reproductions now find the growth refused.

**Cost.** Topics of 4,097 to about 15,000 partitions worked, and are now refused. Asking for a source's ends takes one more request.

**Attack.** Only read, apart from the test of lag. Nothing was found.
