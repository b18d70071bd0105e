# D21: a worker that dies late, a long interval, and an outside system that one worker does not reach

These three were only read in the code.

**A worker that dies late in every generation** is no bug any more. A machine that loses a worker three times without a commit is left out, since [D1](D1-machine-reaches-no-store.md).
`the_job_goes_on_without_a_worker_that_dies_late_in_every_generation` in `crates/testing/tests/sinks/out_of_reach.rs` has it die 9 s into each checkpoint. The time to recover is three such lives.

**A worker that alone cannot reach PostgreSQL, Kafka or S3** was real, and is fixed with [D1](D1-machine-reaches-no-store.md) and [D2](D2-machine-reaches-no-broker.md).

**A long interval.**

**Cause.** After a recovery with a backlog, the first barrier waited for half an interval. With an interval over two minutes, commits could not resume in one.

**Fix.** It waits for 10 s at most (`coordinator/machine/notices.rs`).

**Test.** `commits_resume_soon_however_long_the_interval_and_the_backlog`, a unit test of the coordinator. It was not run without the fix.

**Cost.** None.
