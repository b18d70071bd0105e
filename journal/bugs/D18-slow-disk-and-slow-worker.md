# D18: one slow disk of three, or one slow worker process, made output late

**How it showed.** Of three machines, a disk that took 3 s a write gave 83 s of lag. A worker that was stopped for 90 ms at a time gave up to 53 s.

**Cause.** A suspect's store is preferred to a missing copy. And only machines are judged: a process that is slow still makes progress.

**Fix.** A suspect's store that holds a write up for 250 ms, and four times as long as the other two copies, is not available to that process for 15 s, just like one that has not answered
(`store/client/open_extent.rs`). Where three copies are demanded and there is no other store, it is still waited for.

A worker also reports its processor time. Its machine is left out, as in [D1](D1-machine-reaches-no-store.md), if output is late while that worker is at work most of the time, gets under an eighth
of a processor for it, and takes four times as long over a record as is usual (`coordinator/loads.rs`). So nobody is left out for a costly key, or for an operator that blocks everywhere.
[The lone voter's part](D18-lone-voter-steps-down.md) was fixed before.

**Test.** `one_slow_disk_of_three_holds_up_no_epochs` in `crates/simulation/tests/progress.rs`, and `the_job_goes_on_without_a_worker_that_gets_little_processor_time` in `crates/testing/tests/busy.rs`.
Both were seen to fail first. `a_worker_that_is_behind_because_it_computes_is_kept` guards the other side.
On real processes the slow disk now gives 5 s of lag. The worker's first reproduction gave 3 and 5 s, but on a computer so busy that it did not slow the worker enough: the new rule has acted only on the simulator.

**Cost.** With stores in three zones or fewer, writes have two copies while the third disk is that slow, which the status reports. The workers' protocol is `WEN6`.
The benchmark of skew sleeps in place of working, so it now counts that as processor time.

**The second fix.** A worker that was stopped for 300 ms at a time missed its beats, was dropped, and was taken back, with a commit between. No generation lasted long enough for the new rule, and losses counted only until the next commit.
That gave 30 s of lag in 45 s. A process that has ended a second generation so must now stay in touch for 16 s before it is used again, and after a third for 40 s, like a machine that keeps falling silent
(`coordinator/machine/absences.rs`). One that is started anew has a clean record. `a_worker_that_keeps_being_taken_for_dead_stays_out_until_it_is_mended` in `progress.rs` was seen to fail first, with 30 generations where it allows 3.
The cost: such a worker returns up to 44 s after it was mended, and a new coordinator begins with no record.

**Attack.** A suspect's store that had failed or held up one write was shunned for a minute, mended or not. Meanwhile records were acknowledged on two copies though a third could be had, against the promise.
That is the likely cause of seed 95 of `seeds_with_a_bucket_pass` on earlier code, where a store had failed the writer 33 s before. It is now tried again after 15 s, like any other store.
`a_suspects_store_that_is_prompt_again_soon_takes_the_third_copy` in `progress.rs` was seen to fail first. The cost is 250 ms for one write in each 15 s.
With stores in four zones or more, three copies are demanded as before (A16). The rule for starved workers was only read.

**The second attack.** On real processes the worker's first reproduction gave 5 s of lag, again on a computer so busy that the worker was not slowed enough to be left out.
A worker that was stopped for 3 s in every 9 was kept out, and the longest time without a commit was 3 s. Only read: a new coordinator must lose such a worker twice more, and the last workers are used though they are on trial.
