# D12: fixed time limits stopped the job for good

**How it showed.** Under a quota of Apache Kafka, beside a bucket whose listings take 6 s, and with an operator whose long call fell into the login to PostgreSQL.

**Cause.** The reader ignored `throttle_time_ms`, and any answer reset its patience. The bucket's check always allowed 5 s. The login's limit counted the time in which the job's thread computed.

**Fix.** A reader waits as long as the broker says, and keeps a longer patience until the connection is proven. The check's limit doubles, up to 80 s. Each connection to PostgreSQL logs in and does its I/O on a thread of its own.

**Test.** `crates/kafka/src/consumer/leader_tests.rs`, `a_reader_waits_for_as_long_as_a_quota_says`; `crates/simulation/tests/traps/bucket.rs`, `a_job_recovers_beside_slow_listings`;
`crates/testing/tests/sinks/postgres/failures.rs`, `a_login_does_not_wait_for_the_thread_that_runs_the_job`. Each was seen to fail without its fix. The three first reproductions now find nothing.

**Cost.** A thread for each call to PostgreSQL.

**Left.** A fetch from Kafka that takes over 13 s, and a listing that takes over 80 s, still never succeed.

**Attack.** The limit for a fetch was reproduced: `a_fetch_may_take_a_quarter_of_a_minute` in `leader_tests.rs` is expected to fail. A longer one would also delay leaving a connection that has gone dead. The rest was only read.
