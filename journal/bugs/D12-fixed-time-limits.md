# D12: fixed time limits stopped the job for good

**How it showed.** Under a quota of Apache Kafka, beside a bucket whose listings take 6 s, and with an operator whose long call fell into the login to PostgreSQL.

**Cause.** The reader ignored `throttle_time_ms`, and any answer reset its patience. The bucket's check always allowed 5 s. The login's limit counted the time in which the job's thread computed.

**Fix.** A reader waits as long as the broker says, and keeps a longer patience until the connection is proven. The check's limit doubles, up to 80 s. Each connection to PostgreSQL logs in and does its I/O on a thread of its own.

**Test.** `crates/kafka/src/consumer/leader_tests.rs`, `a_reader_waits_for_as_long_as_a_quota_says`; `crates/simulation/tests/traps/bucket.rs`, `a_job_recovers_beside_slow_listings`;
`crates/testing/tests/sinks/postgres/failures.rs`, `a_login_does_not_wait_for_the_thread_that_runs_the_job`. Each was seen to fail without its fix. The three first reproductions now find nothing.

**Cost.** A thread for each call to PostgreSQL.

## The other limits

Every time limit in the tree was then read, for whether the work behind it starts from nothing at each try. A limit that only grows with each failure would miss the end of a long outage, so none does where an outage looks like slowness.

| limit | now | test |
| --- | --- | --- |
| a fetch from Kafka, 13 s | doubles up to 10 minutes, but only if the broker took the connection | `a_fetch_may_take_a_quarter_of_a_minute` in `kafka/src/consumer/leader_tests/slow.rs` |
| every other question to Apache Kafka: 1 to 5 s for a try, and 15 s for all, so that 3 s were too slow | a broker that runs into a limit is timed, and all limits grow by what that shows (`kafka/src/acquaintance.rs`) | `every_answer_may_take_longer_than_the_silence_that_is_reported`, there too |
| any request to a bucket, 80 s | one attempt goes on beside the next ones, for a time that doubles without end (`store/src/bucket/retry.rs`) | `a_job_recovers_and_sweeps_beside_listings_that_take_minutes` in `simulation/tests/traps/bucket.rs` |
| a login to PostgreSQL, 10 s | one that was given up goes on, and the next get twice what it took (`postgres/src/login.rs`) | `a_login_may_take_longer_than_its_first_limit` in `testing/tests/sinks/postgres/failures.rs` |
| a broker's read from the stores, 10 s | doubles (`log/src/history.rs`) | `a_batch_is_read_from_disks_that_take_a_quarter_of_a_minute_for_it` in `log/tests/simulated/reading.rs` |
| the question for new partitions, 10 s | doubles | none |

Each of those tests was seen to fail without its fix.

**Cost.** After fetches have been lost for a long time on connections that did open, as with a wrong MTU, a reader may wait up to 10 minutes on one more. A slow broker of Apache Kafka gets a connection every 2 s from each process.

**Not changed.** Commands give up and say so, and are not tried again. The limits of ports on their callers are a defence. A repair halves its pieces until they fit.
Between the cluster's own processes, 3 s for a connection, 3 s for a voter's answer (20 s for a lone one) and 32 s for a store's are what makes a machine count as down. They were only read.

**Attack.** The three first reproductions find nothing, the quota's once its broker [has groups](A35-restore-of-kafka.md). The two tests of slow listings pass with eight more seeds. The limits of 3 s and 32 s were not tried.
