# Alignment: aligned barriers, with every queue bounded in time

## The problem

A task may snapshot an epoch only when the barrier has come on all of its inputs, and a barrier waits behind whatever
was queued before it. So a checkpoint takes as long as the slowest task needs for all that lies in front of it. With a
window of 64 KiB on each of 64 inputs, and a barrier every 10 s, successive checkpoints took:

| case | seconds from barrier to visible |
| --- | --- |
| a hot key and a giant account | 20, 81, 145, 170 |
| one receiver slowed tenfold | 10, 35, 115, 92, 145 |
| a slow sink | 4, 14, 30, 62, 126, and then one unfinished after 226 |

## The design

- **Stages share channels.** Operators are sorted by how many exchanges lie behind them. All records into one stage
  share one channel for each pair of workers, so an epoch costs one barrier for each channel and stage, however many
  operators there are. Stages have separate credit, and wait only for later stages, so they cannot deadlock.
- **An epoch closes stage by stage,** and a worker's sources stand still until its last stage has aligned. The worker
  then takes one snapshot of everything. A barrier is never cancelled, and one checkpoint is under way at a time.
- **Above 24 workers, routes take two hops** through a grid. With 1,000 workers a stage's barriers are under 64,000
  messages, where direct routes would need a million.
- **A receiver gives credit for 400 ms of its work** ([more in a large job](real-machines.md)), as it measures it, split among
  its channels. A sender may queue as
  much again. The rest waits in the log. While closing an epoch takes over 1.6 s, all windows are trimmed, to a tenth at
  most.
- **A small combiner merges hot keys** before they are sent. A key keeps its slot only while it is seen more often than
  its rivals, so cold keys cost no cache miss.

## The benchmark

    scripts/alignment-benchmark                  # every case and design, in about 20 minutes; see --help

`jobs/skew` has billing's shape: an exchange by meter, then one by account. It runs as 65 worker processes with direct
routes, so each task has 64 inputs, on three simulated machines with the real log, stores and ledger. Each of the two
operators sleeps 200 µs a record, and 50,000 records a second, of about 66 bytes between workers, go into the log
whatever happens. That is 31% of what even traffic could reach. The cases:

| case | what | can the job keep up? |
| --- | --- | --- |
| skew | one meter has 5% of the records, and one account 30% | only if the account's charges are combined |
| slow receiver | one worker's operators take 2 ms, from the fifth second on | no: about 16,000 a second |
| slow sender | one worker takes 2 ms to read a record | all but that worker's partition |
| slow link | one channel takes 1 s | yes |
| slow sink | every row takes 2 ms, and every pre-commit 1 s | no: about 25,000 a second |

Every run compares every row of every epoch with what that epoch's prefix of the log adds up to. No aligned run had a
wrong row. Lag is from a record's being due to be sent until it is visible, and is worked out from the rows themselves.

All figures are single runs on a 32-core computer that was shared, with a load average of 70 to 300. Each cluster hashes
keys differently, which moves throughput by a few percent. Under overload lag grows with the length of the run, so
compare lags only between runs of about one length.

## The rivals

*Fixed* is the 64 KiB window, flushed twice a second. *Timed* bounds queues in time. *Combined* adds the combiner, and
is what ships. *Unaligned* has fixed buffers, and its barriers overtake them: each worker snapshots at once, and writes
to the store all that was queued or still on its way. Checkpoints of the first 30 s are left out, unless it says
otherwise.

| case | design | run, s | barrier to visible: median, worst | records/s | lag: mean, worst | workers' MB: at 30 s, at the end |
| --- | --- | --- | --- | --- | --- | --- |
| skew | fixed | 480 | 145, 170 | 13,751 | 237, 386 | 769, 1,038 |
| | timed | 80 | 1.74, 3.05 | 12,784 | 40, 59 | 613, 641 |
| | **combined** | 90 | 0.53, 0.69 | 50,143 | 5.7, 11 | 609, 610 |
| | unaligned | 150 | 0.45, 0.86 | 14,689 | 58, 141 | 720, 947 |
| slow receiver | fixed | 480 | 92, 145 | 15,709 | 200, 356 | 692, 1,125 |
| | timed | 80 | 1.89, 2.87 | 14,344 | 33, 55 | 612, 629 |
| | **combined** | 90 | 1.47, 1.51 | 15,734 | 36, 61 | 623, 653 |
| | unaligned | 150 | 0.35, 0.69 | 48,974 | 6.6, 119 | 618, 644 |
| slow sender | fixed | 80 | 1.23, 1.40 | 50,979 | 6.7, 49 | 633, 635 |
| | timed | 80 | 0.91, 1.74 | 48,062 | 6.5, 49 | 610, 610 |
| | **combined** | 90 | 0.48, 0.89 | 49,941 | 5.9, 48 | 611, 613 |
| | unaligned | 80 | 1.00, 1.71 | 50,408 | 7.1, 50 | 621, 622 |
| slow link | fixed | 80 | 1.54, 1.75 | 50,900 | 7.0, 13 | 618, 618 |
| | timed | 80 | 1.76, 1.87 | 49,426 | 7.1, 12 | 612, 613 |
| | **combined** | 90 | 1.30, 1.33 | 49,972 | 6.5, 12 | 618, 620 |
| | unaligned | 80 | 1.13, 1.42 | 50,184 | 7.1, 13 | 623, 624 |
| slow sink | fixed | 480 | 30, over 226 | 24,652 | 111, 192 | 717, 1,340 |
| | timed | 80 | 1.74, 2.49 | 20,652 | 30, 50 | 610, 628 |
| | **combined** | 90 | 1.62, 1.92 | 23,322 | 28, 48 | 618, 638 |
| | unaligned | 80 | 2.07, 3.01 | 25,725 | 28, 52 | 705, 917 |

Times are in seconds. The 80 s runs met the worst load, of 160 to 250. Every unaligned run had over 250,000 rows that
were not what their epoch's offsets said.

**Unaligned barriers are quick, and that is all.** Skew and a slow receiver left their checkpoints under a second. But
the ledger stopped being a function of the offsets: under skew the last epoch claimed 2,989,588 records and showed
2,513,045. The other 476,543 were in the snapshot, which peaked at 90 MB where the state was 0.8 MB. Nor were they
fresh: records at the slow receiver were two minutes old, behind checkpoints of 0.35 s.

They do win one thing. Behind one slow receiver, the buffers hold only that worker's records, so the other 64 workers'
results stay fresh until the buffers are full. An exact prefix cannot offer this, with any size of buffer. But it does
not last: from the 300th to the 420th second of a longer run they did 12,980 records a second, and the worst lag was 338
s.

The rival was added in commit `9b12f5d` and removed in `7975df1`; it was measured as of `018fcf0` (`--designs
unaligned`). It saved what it overtook, but restoring that was not built, and so was not measured.

## What ships

With a barrier every 2 s, to have enough checkpoints for a 99th percentile (`--designs combined --interval 2s --duration
230s --settle 20s`). These times include the second that the slow link and the slow sink are given.

| case | checkpoints | median | p99 | records/s | load average |
| --- | --- | --- | --- | --- | --- |
| skew | 106 | 0.56 | 1.48 | 50,073 | 90 to 170 |
| slow sender | 105 | 0.64 | 1.40 | 49,546 | 90 to 170 |
| slow link | 103 | 1.54 | 2.27 | 49,903 | 90 to 170 |
| slow sink | 105 | 1.65 | 2.10 | 22,069 | 90 to 170 |
| slow receiver | 81 | 2.42 | **3.00** | 15,565 | 90 to 170 |
| slow receiver, with trimming (170 s) | 59 | 2.16 | **3.29** | 13,533 | 100 to 200 |
| slow receiver on the grid, with trimming (170 s) | 58 | 2.14 | **4.48** | 14,000 | 100 to 200 |
| slow sink on the grid, with trimming (170 s) | 48 | 2.64 | **4.94** | 21,171 | 100 to 200 |

The aim was a p99 under 3 s. **The slow receiver misses it at this interval,** though it met it with barriers 10 s
apart, **and so does the grid.** Trimming came last, and only the rows that say so have it.

Repeated at a load average of 15 to 40, direct routes met the aim (2.15 s behind the slow receiver), so that miss was
the computer's. The grid's was its own: 9.5 and 8.3 s behind the slow receiver, whose queues had not settled after 20 s,
and 3.15 and 3.06 s behind the slow sink. A record waits at two hops there, and each had the whole bound. With half each,
the same two cases took 1.68 and 2.07 s, so that is what ships. These are single runs of `73f9841`, five side by side
and beside an audit (`--designs combined --interval 2s --duration 150s --settle 30s`, with and without `--grid`), of
about 60 checkpoints each, and with no wrong row:

| case | direct: median | p99 | worst while settling | grid: median | p99 | worst while settling |
| --- | --- | --- | --- | --- | --- | --- |
| skew | 0.44 | 0.96 | 0.5 | 0.65 | 0.83 | 0.8 |
| slow receiver | 1.68 | 2.45 | 4.0 | 0.88 | 1.28 | 6.3 |
| slow sender | 0.47 | 1.40 | 0.5 | 0.54 | 0.63 | 0.7 |
| slow link | 1.34 | 2.09 | 1.6 | 0.49 | 0.60 | 0.7 |
| slow sink | 1.41 | 1.75 | 3.0 | 1.85 | 2.06 | 3.4 |

On the grid the slow link cost less than its second, so the grid does not use that link, and that run shows nothing.
Even traffic on the grid, with the halved bound, reached 96.9% of its ceiling, and fixed buffers beside it 96.0%.

Memory stayed within 6 MB where the job kept up. Under overload it crept from 600 to 700 MB over all 65 workers. We take
that to be fetches from the log growing to their full size: with a backlog that was large early (`--rate 200000`) it was
766, 766 and 784 MB after 80, 130 and 180 s, while 33 million records waited in the log.

Even traffic, offered faster than it can be worked off (`--cases even --rate 170000`, and `--work 1ms --rate 36000`).
The ceiling is the rate at which the worker with the most keys would do nothing but run its operators.

| work a record | design | records/s | of the ceiling | checkpoint, median | workers' cores |
| --- | --- | --- | --- | --- | --- |
| 200 µs | fixed | 143,338 | 96.4% | 6.5 s and growing | 1.29 |
| 200 µs | combined | 144,380 | 96.2% | 0.87 s | 2.07 |
| 1 ms | fixed | 29,326 | 97.3% | 7.5 s and growing | 1.05 |
| 1 ms | combined | 27,830 | 95.3% | 0.98 s | 1.81 |
| 1 ms | combined, on the grid | 28,814 | 97.4% | 1.38 s | 1.07 |

So in these runs, at load averages of 70 to 100, the cure cost 0 to 2% of the ceiling. Its real price is messages: slow
operators get windows of a few records, and the engine's own CPU, which is all that the last column counts, rose by 60
to 70%. With operators that take no time, at 300,000 records a second, it was 0.55 cores, against 1.40 for fixed buffers
and their flushes.

A meter with 20% of the records overloads its worker whatever is combined. The job then did 19,200 records a second, and
checkpoints took at most 2.2 s. On the grid, the case skew took at most 1.6 s.

While a checkpoint is slow, `weir status` says why:

    A checkpoint is slow: epoch 6 has waited 50.6s for worker 1 of m1, whose `accounts` has 93303 bytes queued on the
    channel from worker 21 of m1; its hottest key is 9999999, with 97% of its records

Queues fill backwards from a slow task, so a full queue proves nothing. The task that is named is the one that has
worked longest since the barrier was injected, among those with records in front of it.

## What we got wrong

The first engine had timed windows and a combiner, and still failed the slow receiver. Every fault was a queue that
nobody had thought of as one.

1. **The combiner made things worse.** Behind the slow receiver, checkpoints took 6.5 s with it and 2.1 s without. At
   the barrier each sender emptied up to 4,096 slots of keys that were not hot at all. It now has as many slots as the
   windows have room for, from 64 to 4,096.
2. **Floors multiply.** A least window of 256 bytes, and batches of 512 records, are nothing on one channel and seconds
   on 64. Windows now have no floor. Helpings start at one record, and grow only while they take under 20 ms and leave
   room, which also keeps a slow operator from silencing heartbeats. A barrier may fall inside what was read from the
   log. With the first change, these took the slow receiver from 6.5 s to 0.8 s, at a credit of 250 ms.
3. **A slow sender became a slow receiver,** and halved the whole job: 24,652 records a second of 50,000. We had feared
   the standing sources, but the cause was the worker's loop, which gave its slow source 20 ms for every few records
   that it took in. Now a stage gives way to later ones for as long as it took: 49,684. Running ahead into the next
   epoch, which the research held in reserve for this case, was not needed.
4. **250 ms of credit was too little.** Even traffic with 1 ms of work reached 88.5% of its ceiling, and 94.8% with 500
   ms. But with 500 ms the slow receiver's worst checkpoint took 2.8 s. Hence 400.
5. **Without a flush timer, the first rival was a straw man.** Records lay in the senders until 32 KiB had gathered, so
   the unaligned job showed 458 of 2 million. The same can happen to a quick stage, whose window is large, in front of a
   slow one. Such a stage is now flushed twice a second. Other jobs still send only on size or on a barrier.
6. **An even share of the window starves a single busy channel,** by arithmetic: it is 6 ms of work for each round trip.
   A lane that is not backed up now lends its window to senders that have waited. A unit test shows it filling a link
   with a round trip of 40 ms; it was not measured apart on real processes.
7. **We tuned on direct routes, and the grid was far worse:** 6.9 s behind the slow receiver. It has twice the queues,
   and a relay that is seldom held up measures a large window. Trimming by the time that alignment really takes brought
   the median to 2.1 s (at an interval of 2 s rather than 10 s). It did little for direct routes.

## Limits

- Small queues cannot absorb long stalls. At a load average of nearly 300, with 250 ms of credit, even traffic fell to
  15,439 records a second, where fixed buffers kept 28,794. Windows have since been made to shrink by at most half at a
  time, but that load was not tried again. With trimming, and a load of 100 to 200, one run of even traffic (1 ms) fell
  to 79.6% of its ceiling while a compiler ran beside it. In the next, with fixed buffers run at the same time, it had
  95.1% to their 95.8%. Trimming cannot tell a stalled computer from a slow task, so it may deepen such a loss.
- The first checkpoint after a task slows down finds windows that were sized for its old speed. It took up to 5.4 s
  here, and 14.5 s on the grid, and would take longer after a slowdown of more than tenfold.
- What an operator emits at the end of an epoch is not paced, and a helping cannot be interrupted. Seconds of work in
  either will get the worker taken for dead.
- Overload anywhere slows all partitions that have records for the slow task.

## The research's traps, as tests

| trap | where |
| --- | --- |
| slow consumer, slow sender, credit deadlock, shared socket, reading past a barrier, lost or repeated frames, barriers alone at 1,000 workers | `crates/engine/src/exchange/tests.rs` |
| idle source, barriers that starve data, pile-up, a barrier inside a read | `crates/testing/tests/alignment.rs` |
| abandoned checkpoints, work left behind, interleaving | the seeds and planted bugs of `crates/simulation` |
| what `weir status` says, and a worker too slow for a whole batch | `jobs/skew/tests/benchmark.rs` |
| watermark amnesia, window storm | none: the engine has no watermarks or timers |
