# A job with a tiny budget took a checkpoint for every few rows

**How it showed.** Seed 212 of `seeds_with_a_bucket_pass` waited a minute in vain for an epoch that covers a new record, at `bb03b59f` and at `f3495a9b`.
Its storm left a backlog of 100 s to three workers with budgets of 4 KiB and a bucket.

**Cause.** Nothing was stuck: 146 epochs were committed in that minute. A worker stops and asks for the barrier once its output passes half its budget, here 2 KiB.
Each barrier then read pages back from the bucket, stage after stage, so an epoch grew from 0.25 s to 0.5 s as the state grew, and still carried only a few rows.

A worker whose state is beyond memory is meant to park its output instead. With 16 MiB, the least that a real worker has, it parks at 6 MiB and would ask for the barrier at 8 MiB.
With 4 KiB the order was the reverse: it asked at 2 KiB and parked at 4 KiB.

**Fix.** While state is beyond memory, output ends an epoch only if it also exceeds the budget's slack, which is at least 256 KiB. So parking comes first.
Seed 212 now bills a new record after 39 s. Nothing changes for a budget of 12 MiB or more: simulated workers now do what real ones did already.
A job whose state fits still ends its epoch at half its budget.

**Test.** Seed 212 is unchanged. In one build it failed with the old rule and passed with the new.

**Wrong guesses.** A wait that nothing wakes, and overlapping checkpoints: each barrier came within 1 ms after the commit before it.
Timers that were behind: all 202 requests for a barrier were because of output. The debug log now gives that reason.

## The first fix went too far

It used the new rule also for cutting timers short in an epoch that is closing. Eight tests of event time then failed, one with 274,683 results in memory where 100,000 are allowed.
Now only the request for an early barrier waits for the slack.
And it waits only if the interval is at most a minute. With an hour, `output_that_outgrows_its_budget_brings_the_barrier_forward` failed: a small worker was over its budget, and asked for no barrier.

## The minute is gone again

A later review found that the rule of one minute could decide nothing in a real worker: from a budget of 512 KiB up, half the budget is at least the slack.
It only told that one test from seed 212. The test's job had more state than its 1 KiB, and a real worker in that position puts its output aside and asks for no barrier.
So the test's job now has no state. Its budget, its input and its 10 s are as they were.
