# A job beyond its memory put a minute's work in front of a barrier

**Partly fixed.** The operators' own queues are now bounded. Seed 901448 still fails, for the reasons at the end.

**Who found it.** The simulator, twice. Seed 901448 of `backups` on 0.2.0 committed nothing for 60 s. And once other fixes had shifted the schedule,
seed 1 of `an_operator_may_wait_with_a_broadcast_value_borrowed` committed nothing for 54 s, with one worker and 45 times its budget.

**Cause.** Queues were meant to hold one interval's work. But an operator's speed left out every batch in which it had waited, and took a record that was set aside for done.
After a restore it counted as infinite. In the first seed a worker queued 7,000 records during one read of a page, and then needed 37 s for them.
In the second, about one record in 60 goes through all pages, which takes half a second, and just those were left out.

**Fix.**
- Queued and parked records together may take an interval, or 4 s if that is longer. The time that counts is all in which any operator of the worker works, or waits for more than a record's own page.
- Each record that is done vouches for two more. At first, 32 may wait.
- A sweep by `for_each_changed` or `change_if` keeps three round trips under way, and not one. No barrier can pass it, so its length adds to the epoch's. Sweeps for timers are as they were, since serving queues between helpings would unpack their pages too early.

**What was tried.** The second story, forced to 6,000 keys, 3 MB, one worker from the third round on, and a crash at the end. Each row is one run of seed 1.

| | longest time without a commit | all input covered in the test's minute |
| --- | --- | --- |
| before | over 60 s | no |
| each operator times its own waits, and a record vouches for 64 | 36 s | no |
| the fix | 7.6 s | yes |

The first try also failed with a quick operator before a slow one: the second's queue swallowed the first's output, which made the first look quick.
That last run also relieved memory only once 64 KiB waited. With 4 KiB, that stopped a page being read for each few records, but gained no speed, and was not kept.
The parts of the fix were not measured one by one. We did not count the read of a record's own page: shorter queues would then make records slower, and that would shorten the queues again.

**Cost.** In the first epoch after a restore, and in a burst after a quiet time, pages are read for fewer records. A sweep may hold 3 MiB more of packed pages.
The clock is read a few more times for each batch that waited. None of this was measured on real processes. No format changed.

**Tests.** `crates/testing/tests/backlog.rs`. Each of its two stories also plants `backlog-ignores-waits`, which takes the bound away, and demands that it is caught.
A third, with the sweeps in the first operator, passed also without the bound, and was not kept.

**Still open.** We put the fix into 0.2.0, switched on from generation 27, so that seed 901448 keeps its schedule until the stall. It still commits nothing for 60 s.
- About 12,000 records reach one worker after the barrier was injected. They wait in the exchange, where each lane of each hop starts with a window of 64 KiB, whatever the receiver's speed.
  A first window of 4 KiB for each channel gave a commit after 39 s in one run, and none in another, so it was not kept.
- That worker gets through 200 records a second, since with 4 KiB it goes to the bucket for its archives every few records. So a new record would wait for over a minute even if epochs were short.

Also unbounded are one pass through all awaited pages, and the timers that are due at one barrier.

## The exchange's first window

**Cause.** A lane granted 64 KiB, or up to 8,000 records, before it knew anything of its receiver, and credit cannot be taken back. That needs no lack of memory: one busy key and 10 ms for a record are enough.

**Fix.** A lane starts with 256 bytes for each channel, and at most 64 KiB. As before, it doubles whenever the receiver drains it in time.

**Cost.** Up to eight more round trips in each generation, until a window is as wide as it used to start. That was not measured on real processes.

**Test.** `epochs_commit_while_a_backlog_goes_to_one_slow_worker` in `backlog.rs`. With `window-starts-wide` planted, nothing is committed in its 20 s.

**Not shown.** Seed 901448 was not run with this, since its schedule has moved. Its worker would still be slow, and a window that has grown wide is still too wide for records that turn slow all at once.
