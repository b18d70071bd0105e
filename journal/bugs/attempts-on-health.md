# Attempts on the one quarantine

An independent check of [the redesign](../one-quarantine.md) and of [the rule for starved workers](starved-worker-and-far-leader.md).
The real processes ran on one very busy computer, with checkpoints 1 s apart. Each figure is one try.

## Found: an idle worker on an uneven network was taken for starved

**How it showed.** Five machines had a light load, and every disk took 0.5 s for a write, so output was late through no one machine's fault. One machine's round trips
changed at random between 0 and 16 ms, which is well under the 30 ms that make a ping late. It was quarantined because its worker "gets little processor time", in both of two runs.
The recovery took the lag from 10 s to 23 s.

**Cause.** The rule asked for slow and uneven answers, little processor time, and little work. Every idle worker has the last two, and the network can supply the first.
A worker without any records also counted as slow at its work.

**Fix.** A worker now reports how late its watchdog wakes. One that hardly works is starved only if that is four times what is usual (`coordinator/loads.rs`). No network changes it.

**Test.** `uneven_answers_accuse_an_idle_worker_only_if_its_timers_are_late`, a unit test. It needs the new gauge, so it was not run on the old rule.
On real processes the same faults then cost no machine, and the longest time without a commit fell from 16 s to 7.

## A starved worker, on real processes

One of two workers was stopped for 90 ms at a time, under 50,000 readings a second.

| build | what happened |
| --- | --- |
| little optimised | Output was late after 3 s, and the machine was in quarantine within 10 s. The worst lag was 4 s, and the longest time without a commit 2.6 s |
| release | The worker kept up, so it was rightly kept. The worst lag was 3 s. So the first reproduction passes on a busy computer without trying the rule |
| little optimised, with the fix above | The computer was calmer, so the worker got only 0.3% of a processor. It was lost once, and taken back. Its machine was in quarantine after about 28 s. **The worst lag was 18 s, where the aim is 8** |

The last is open. The likely cause is that the rule needs six slow answers in one generation, and each took 2 s. The old rule was not tried on a worker as starved as that.

## Seed 377 was not about health

The log took no record for 60 s after a machine was cut off at 100 s. But from 68 s on, it had refused batches of all three topics with `InvalidTimestamp`, and the
simulated producers sent those again for ever. Their meters had overtaken the log's time. The simulator's job now tolerates that, which the failing build did not have.
The thousand seeds pass at 99496b4f, which is before the fix above.

## The replaced unit test

`the_machine_that_two_failed_links_have_in_common_is_left_out_unless_a_commit_came_between` is as strict. It has the same events, and still compares every list of effects exactly.
Only the quarantine's place has moved, from after the recovery to the second failure. What no longer holds is that a recovery must succeed before a machine is blamed. The redesign gave that up on purpose.

## Only read, and left

- An operator that blocks for one key only looks like a starved worker: slow for each record, with little processor time. Its sound machine would be quarantined, and the key would move on to the next. The old rule did the same.
- Workers are compared with the median. So this rule misses a job's only worker, and starved workers that are the majority.
