# What output costs

## The problem

After [cost.md](cost.md) and [cost-of-durability.md](cost-of-durability.md), the ledger's sink was the largest single part
of a worker. It sorted an epoch's rows in one step, and the worst pause for a checkpoint was 23 to 26 ms against an aim
of 20. Nobody had profiled merges or readers in the billing job.

**Every figure here is from one run, on 8 cores of a 32-core virtual machine at a load average of 15 to 75,** with a disk
that others used too. The build from before these changes took 0.75 cores there in a short run, against 0.5 on an idle
machine. Totals of two runs cannot be compared, so we compare functions' shares in `perf`, in millicores. As a yardstick,
the brokers' unchanged lz4 took 17.1 in the run before and 16.6 in the run after.

## The sink: 61 millicores, then 32

`weir bench --seconds 55 --warmup 15`:

| | before | after |
| --- | --- | --- |
| fetching rows in their order | 28.2 | 12.4 |
| packing integers | 15.9 | 4.5 |
| writing rows into the buffer | 7.7 | 6.2 |
| sorting, and the rest | 9.1 | 9.1 |

1. **Rows lie side by side.** They leave in the order of their tokens, which is random, so a buffer of columns missed the
   cache once for each cell. Now a cell is one word, and strings and numerics of over 18 digits spill to a list of bytes.
   A bill takes 48 bytes, not 64. Loading both ends of 128 rows before taking their columns brought the fetch from about 36 ns
   a row to 28, in a loop by itself. The price is that a transaction's 1 GiB of strings is now for a table, not a column.
2. **We pack the integers ourselves.** The library's delta encoder branches on every value. Ours stores a whole word each
   time. The library still frames the pages, writes the footer and does all reading, and a test has it read every width.
   It costs 110 lines of a format that is not our own idea.
3. **The sort is in steps.** Rows are dealt into buckets of about 8,000 by token, and a bucket is sorted when a file needs
   it. Keys are fetched only for rows that share a token. Rows of one token are still sorted in one step, so a table whose
   rows nearly all share their first key column still pauses the job.
4. **One large buffer, not two,** for a table whose rows all come at the barrier.

In two whole standard runs the pause was then 10 ms at the median, and 21 at worst. It is elapsed time, on a busy machine.
What the profile shows at the barrier is now the freezing of hot tables, 3 to 5 ms.

Not built: putting each row in its token's bucket as it is written, which would end the random fetch. We estimate 20 ns a
row, or 1% of the cluster, and it would move work into the barrier.

## Merges

The run that holds a closed interval has 4 million rows, and its neighbours far fewer. The policy would copy it whole to
take them in. Now a run with over four times the rows of all the rest of a merge is left out. At first that held however
many runs there were: in the policy's model of a month it gave 5.7 rewrites a row for 6.2, but 39 runs, over the test's limit
of 32. So it holds only up to 16 runs, which gives 6.1 and 25.

Merged rows are also copied once on their way into a file, not two or three times. Ledger nodes took 0.035 cores in the
standard run before, and 0.031 after, which is within the noise. Bytes written fell from 291 a reading to 287, on another
seed. Bytes read stayed at 26, so we have not shown that the new rule spares a merge in this run.

## Moves of the log's leaders

The profile showed `connect` in workers, half a minute into a run without a fault. After any error, a consumer asked who
leads ten times a second for 4 s, each time on a new connection and at the cost of a round of the voters. That is meant
for a broker that has fallen silent. It no longer follows a plain `NOT_LEADER_OR_FOLLOWER`.

One second of slow flushes also made all five brokers lead, and a checkpoint's burst of writes can cause such a second.
We suspect that this is behind the three dearer runs in [cost-of-durability.md](cost-of-durability.md), but did not catch it
in the act. It now takes two seconds running, so a slow link is noticed a second later.

## Checkpoints every second

Two runs of 72 and 74 s at full load, in which all intervals close: the worst lag was 1.93 and 1.68 s, and the longest time
from barrier to visible epoch 0.78 and 0.43 s. The second has the [new allocator](memory.md). **The worst pauses were 113 and
92 ms,** though the medians were 9 and 13. A profile of the second shows no long step in the sink, and one stretch of about
40 ms in which the kernel zeroed pages beside a freeze. Waiting for a core may explain the rest; we have not shown that.

## The voters

The two leading brokers flush on the same beat, and each had its own round. Now the first waits for the second, for at
most 25 ms (`Urgency::Among`). A prompt follower's disk thread woke 50 times a second, not 75, and its main thread 69, not 88.
A load that goes to only one of the two brokers waits the whole 25 ms. A process's `main` is also no longer polled
whenever any other task wakes.

A wake-up costs about 100 µs here, and that is nearly all that a voter does.

## Readers

With `--lookups 10 --tail`, ledger nodes took 0.14 cores and the worst lag was 10.8 s. **We had blamed the look-ups' cost
on the lack of a plan cache. That was wrong:** all of DataFusion and its parser is 8 millicores. A look-up reads one whole
file from each run, a few megabytes in all. We left that, since smaller files would cost every writer and the catalog.

The tail's cost is writing rows as text: 61 millicores, then 47 once nulls were looked up directly and numerics that fit 64
bits were divided as such. An epoch's 3 million changes take 0.8 s to read.

## Where the CPU goes now

One standard run, of 0.685 cores, of which workers took 0.38. In millicores, by `perf`, which sees a tenth less than the
benchmark counts for stores and voters:

| stores, 101 | brokers, 89 | voters, 59 | ledger nodes, 31 |
| --- | --- | --- | --- |
| receiving 20 | sending 23 | tasks, timers and allocation 24 | sorting, gathering and the rest of our code 16 |
| direct writes 18 | decompressing and checking 22 | sockets 11 | page faults 5 |
| tasks and timers 19 | tasks and the protocol 20 | waking and other kernel 11 | sockets 3 |
| waking and other kernel 25 | page faults and giving memory back 7 | syncs 7 | the Parquet library 2 |
| checksums 7 | copies 6 | Raft and the catalog 6 | copies 2 |
| sending 7 | receiving 5 | | waking and other kernel 2 |
| syncs 6 | waking and other kernel 5 | | |

## What is left

- **Keys in snapshots.** By arithmetic, 56 of a checkpoint's 140 MB of hot tables are ids that never change.
- **A merge reads its older runs whole** to learn that nearly all of their rows are hidden. Only their keys are needed.
- **Timers.** An idle process wakes three times for each beat. We take the third to be tokio's wheel moving the timer down
  a level, and estimate 5 millicores for the cluster.
