# Only the job told the status of the bucket

**Found by** a check of the known issues. An independent test of the bucket met it again at `2c403a07`, where the status blamed the input while one broker could not reach the bucket.

**How it showed.** In a cluster without a job, the bucket refused all writes, and the status said that all was well.

**Cause.** The status had the errors of workers and coordinators, and else those of a trial read by each machine. A trial write is not allowed, since the cluster may be only a copy. The brokers knew, but had no way to say so.

**Fix.** A broker and a ledger node already keep a page of metrics in their supervisor's memory. They now add their latest trouble with the bucket to it, and the supervisor passes that on to the status. A broker's two clients of the bucket, for reading and for moving the log, share their troubles for that.

**Cost.** None in requests.

**Test.** `status_shows_a_bucket_that_refuses_only_writes_though_no_job_runs` in `cli/tests/s3.rs`.
