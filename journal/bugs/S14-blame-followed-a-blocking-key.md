# Blame followed a blocking key (K37), and a worker that hardly ran was found late (K36)

**Both are open. The fixes below were tried, and are not merged.** An [independent check of health](attempts-on-health.md) found them: the first by reading, the second on real processes.

## An operator that blocks for one key

**Cause.** Its worker is slow for each record and uses little processor time, like a starved one. The machine was quarantined, and the key moved on to the next.

**Fix.** A worker whose watchdog wakes on time is now only *tried* without (`coordinator/machine/blocking.rs`). If records are slow on another machine within a minute, the job's code is the cause.
The first machine is released at once, and slow records accuse nobody until none have been seen for four minutes. Late timers still do.

**Rejected.** Demanding late timers always. Code that blocks on one machine only, as on a slow name server, has none, and `the_job_goes_on_without_a_worker_that_gets_little_processor_time` rightly demands that the job leaves it.

**Cost.** If the job's code begins to block on two machines within a minute, for reasons of theirs, the job stays on both.

**Test.** `an_operator_that_blocks_for_one_key_does_not_cost_one_machine_after_another` in `crates/testing/tests/busy.rs`. **It fails with the fix.**
In seed 1 the first machine is released after 10 s, as it should be. But a minute later it is blamed again, for having "waited 10 s for the stores".
That build also had [the attempt on K33](S13-a-wait-for-storage-began-anew.md), which adds such waits up, and may be the cause.

**Open.** The first try still costs a sound machine a short quarantine, and the job a recovery. `an_operator_that_blocks_for_one_key_costs_no_machine` is expected to fail.

## A worker that hardly runs

**Cause.** The rule needed six slow answers in one generation. The more starved a worker was, the longer those took: 2 s each in the run that showed it.

**Fix.** One answer of over 100 ms and four times the usual is enough, if the watchdog is late for over an eighth of the time, and four times as much as the others'. It must still last for 5 s while output is late.

**Test.** `a_worker_that_hardly_runs_is_found_by_its_second_answer`, a unit test in `coordinator/loads.rs`. It was not run on the old rule, and the real run was not repeated.

**Open.** This rule still misses a job's only worker and a starved majority, since it compares workers with each other. The judge finds a single such machine if its stops are over 30 ms.
`a_starved_worker_is_found_though_it_is_the_only_one` is expected to fail. A fixed limit would blame one machine after another on a computer that is crowded all over.
