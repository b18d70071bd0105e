# Where the time goes at the target

## The question

At 4 million readings a second and 1 s checkpoints, lag was 2 to 3 s on [250 machines](many-machines.md) even without a fault, and a checkpoint took 0.65 s.
Is that because machines are busy, because a few are slow, or because all wait for each other? One computer cannot say, since [its one disk](four-million-a-second.md) sets the lag there.
The fewest machines that carry the rate are about 50, of three cores each.

## The method

Fifty virtual machines of three cores were called five zones, and six more sent 4 million readings a second from 30 tuned producers. There were 40 million meters, 40 workers, 40 partitions, no bucket and no TLS.
The machines' network is tunnelled on their own cores, their processors differ by up to a factor of two, and their hosts withhold time from some. **Each table is one run.**

    weir configure --hosts HOST@ZONE,... --workers 40 --partitions 40 --no-workers-on-voters --interval 1s --worker-memory-mib 2048
    weir measure --jitter --meters 40000000 --seconds 240 --seed 8201 --producers 5 --part I/6 --start-at T
    scripts/time-table show FOLDER T+30 T+240

## The limit

We measured the machines first. At the median a round trip took 1.7 ms, a small sync 0.5 ms, and a synced write of 2 MB 10 ms. A link carried 250 MB/s. In a second, a worker gets 100,000 readings and writes 2.5 MB.

| step | counted as | ms |
| --- | --- | --- |
| the barrier | an order, and two stages of two hops: five times half a round trip | 4 |
| encoding | 34 ns a reading, as in the prototype over columns | 3 |
| upload | 2.5 MB to two other machines on one link, a synced write, and a round trip | 34 |
| the decision | a notice, a manifest and a command: two syncs and 3.5 round trips | 7 |
| the commit | a command and its witnesses: two syncs and three round trips | 6 |
| **a checkpoint** | | **54** |

Lag at p99 is then at least 1.12 s: the interval, this checkpoint, a linger of 50 ms, and about 15 ms to acknowledge and to query.

## The first table

This is `b1857853`, with one day of history (57 GB, where the target has 1.5 TB, which needs 250 of these machines). The bills of this run were not verified.
**A checkpoint took 432 ms, or eight times the limit.** Lag was 0.95 s at the median, 1.56 s at p99 and 2.33 s at worst. It stayed that low only because the coordinator took 1.65 checkpoints a second.
An acknowledgement took 0.17 s at the median, and 0.26 to 0.32 s at p99 on the three clients that we looked at.

| ms, of 344 checkpoints: median; p99 | half of the workers | 90% | the last |
| --- | --- | --- | --- |
| alignment | 164; 369 | 185; 439 | 196; 451 |
| upload | 77; 162 | 104; 241 | 138; 336 |
| both | 247; 455 | 280; 538 | 324; 634 |
| messages, and the checkpoint before |  |  | 12; 67 |
| decision |  |  | 56; 205 |
| commit |  |  | 25; 81 |
| total |  |  | 432; 811 |

| mean ms | all: first 90% | all: the last | slowest tenth: first 90% | slowest tenth: the last |
| --- | --- | --- | --- | --- |
| computing, before its barriers | 36 | 80 | 48 | 145 |
| waiting for peers' barriers | 142 | 118 | 228 | 172 |
| encoding state and rows | 22 | 49 | 27 | 84 |
| waiting for storage | 58 | 97 | 78 | 166 |
| state, kB | 761 | 779 | 1181 | 1156 |
| its machine: % of a core withheld | 10 | 77 | 10 | 117 |
| its machine: % of the time on disk | 5 | 14 | 5 | 20 |

Three of the 40 workers were last in half of the checkpoints.

| of 50 machines | median | 90% | most |
| --- | --- | --- | --- |
| cores in programs | 0.19 | 0.36 | 0.54 |
| cores in the kernel | 0.27 | 0.46 | 0.97 |
| cores withheld by the host | 0.09 | 0.29 | 0.60 |
| cores idle | 2.46 | 2.63 | 2.66 |
| MB/s sent | 10.98 | 25.56 | 41.38 |
| MB/s written | 13.11 | 15.81 | 18.33 |
| share of the time on disk | 0.05 | 0.08 | 0.12 |
| ms for a write | 0.21 | 0.39 | 0.60 |

| role | cores in all | busiest thread: share running | most: share waiting for a core |
| --- | --- | --- | --- |
| coordinator | 0.08 | 0.06 | 0.04 |
| ledger | 1.65 | 0.08 | 0.11 |
| log | 2.10 | 0.21 | 0.11 |
| meta | 0.52 | 0.27 | 0.18 |
| store | 3.32 | 0.08 | 0.08 |
| worker | 6.05 | 0.29 | 0.07 |

**The machines mostly waited.** Up to the 90%, a worker computed for 22% of its part, waited for its peers for 55%, and waited for storage for 22%. We cannot split that last wait into sending and disk,
but its disk was busy for 5% of the time and its link for 4%, and the bytes alone need about 20 of its 58 ms.

**The last ones were on slower machines.** They had as much state as the others, but took 2.2 times as long for the same work, while their hosts withheld 0.8 cores. The tail after the 90% looks short, at 44 ms.
That misleads: each stage of the alignment waits for the slowest worker, so its slowness is in everybody's 142 ms of waiting.

Nearly all of the operators' work was done inside the alignment. A parcel left only when it was large or at the barrier, and a worker's records for one of 39 peers never made a large one.

In the warm-up of this run, some records took 13 s. They were due in its first seconds, after 147 s without load. Epochs went on meanwhile, and the coordinator saw a lag of 3.9 s at most. We have not found the cause.
Two runs that had been idle for under a minute began with 3.2 and 3.5 s.

## Through faults

A second run had the workload `skew`, and no history. A worker's machine was cut off for 12 s, and later a zone for good. Lag reached **8.0 s and 13.4 s**, where the aims are 3 and 4.
Timers were 1.6 s of that. **The rest came after the new generation had started:** even the planned return of the machine cost 5.0 s. After the zone's loss, the catching up and the repair brought two verdicts of slowness, and each cost another recovery.

We then traced every worker's first seconds in a new generation. In the first 1.25 s, the median worker read 253 records, and computed for a third of the time.
Pages came back only as records asked for them, so the three operators came back one after another. The last one got no record before the barrier, since its combiner held them all.
Meanwhile the windows shut, as nothing was drained. So the first two epochs took 3.5 s and covered a quarter of a second. In them each worker also wrote 16 MB of state, where an epoch writes under 1. By our reading, all extents look sparse to their new owners, which copy them.

## What each change gained

One build had a switch for each idea. Under the full load, each setting saw a planned change from 40 workers to 39, and one back. That cluster was far noisier: hosts withheld over a core from a tenth of the machines,
and verdicts added recoveries, which are marked with a star. **So the lags show only a direction.** The work inside the alignment repeats well.

| switch | worst lag of the two changes, s | the median worker's work inside the alignment, ms | its alignment, ms |
| --- | --- | --- | --- |
| none, at the start; near the end | 10.9*, 5.0; 4.3, 3.7 | 53, 22; 28, 42 | 344, 304; 115, 178 |
| no compaction in the first 16 epochs | 4.2, 4.9 | 35, 37 | 231, 264 |
| all pages are read before the first record | 7.0, 6.3 | 56, 39 | 329, 249 |
| first windows of 16 kB | 5.3, 7.0 | 40, 31 | 260, 183 |
| the first barrier after 1.2 s | 5.0, 11.4* | 31, 41 | 162, 299 |
| the first three together | 3.4, 7.5* | 30, 40 | 239, 308 |
| and at least 0.5 s of reading in each epoch while catching up | 5.4, 6.6* | 40, 29 | 288, 166 |
| and a flush every 50 ms | 4.9*, 16.7* | **9, 10** | 319, 116 |
| the same, on direct routes | 10.1, 3.5 | 4, 4 | 61, 66 |
| the same on the grid, with sources that never gather | 2.9, 3.3 | 4, 2 | 62, 68 |
| the same with gathering, narrow first windows, and the first barrier after 0.3 s | 2.4, 9.3 | 3, 8 | 48, 210 |

Reading ahead took 0.5 s for the median worker and up to 2.8 s for the slowest, which then set the lag. By itself it showed no gain. But in the traces, the median worker had read 90,000 records after 0.75 s with it, and 253 without.
We meant to repeat five of the settings six times, but the load of that run never started. It showed only that an empty checkpoint takes about 180 ms on those machines, of which 70 are alignment.

**We kept three.** A busy worker flushes in the last stretch before the barrier that it expects, and relays then pass parcels on at once. It does so only if that takes at least 3 ms of work out of the alignment for each flush,
so that a job of many idle workers sends no more messages. A restore reads a large state ahead, if it fits. And that worker leaves sparse extents alone for 16 epochs.

Reading ahead gives up the rule that a restore reads nothing that is idle. No checkpoint says which operators are busy, and a worker that has just joined cannot know. So it is bounded instead: it ends after 2 s.
Wide first windows were not kept, since credit that a slow receiver has given cannot be taken back.

| these changes meet | what happens |
| --- | --- |
| a slow or absent bucket or store | Reading ahead ends after 2 s, and the records ask for the rest as before |
| state beyond memory | Nothing is read ahead |
| a crash, a rescale, an upgrade or a restore | They store nothing, and change no message. Each generation begins without a forecast |

## The second table

The question for this run: with those three changes, [fewer witnesses](jury.md), shorter timers, coded flushes and relays, what sets the lag now, at 1 s and at 500 ms, and through the loss of a machine and of a zone? And is every bill right?

This is `725318ac`, with the first table's method and the seed 8205, for seconds 30 to 170. **The lag did not get better.** The hosts withheld three times as much as in the first run, so the two do not compare well.

| ms, of 177 checkpoints: median; p99 | half of the workers | 90% | the last |
| --- | --- | --- | --- |
| alignment | 143; 705 | 159; 782 | 175; 817 |
| upload | 65; 269 | 118; 653 | 183; 1176 |
| both | 208; 953 | 265; 1217 | 347; 2127 |
| messages, and the checkpoint before |  |  | 17; 64 |
| decision |  |  | 58; 251 |
| commit |  |  | 18; 65 |
| total |  |  | 474; 2202 |

| mean ms | all: first 90% | all: the last | slowest tenth: first 90% | slowest tenth: the last |
| --- | --- | --- | --- | --- |
| computing, before its barriers | 11 | 46 | 38 | 178 |
| waiting for peers' barriers | 178 | 159 | 442 | 340 |
| encoding state and rows | 21 | 60 | 34 | 116 |
| waiting for storage | 55 | 183 | 109 | 534 |
| state, kB | 1221 | 1036 | 2476 | 1987 |
| its machine: % of a core withheld | 26 | 104 | 27 | 102 |
| its machine: % of the time on disk | 4 | 8 | 5 | 8 |

One worker was last in a quarter of the checkpoints.

| of 50 machines | median | 90% | most |
| --- | --- | --- | --- |
| cores in programs | 0.23 | 0.52 | 0.83 |
| cores in the kernel | 0.35 | 0.56 | 0.87 |
| cores withheld by the host | 0.26 | 0.83 | 1.24 |
| cores idle | 2.10 | 2.54 | 2.62 |
| MB/s sent | 15.65 | 24.97 | 46.29 |
| MB/s written | 13.08 | 15.09 | 18.93 |
| share of the time on disk | 0.05 | 0.07 | 0.13 |
| ms for a write | 0.32 | 0.88 | 1.79 |

| role | cores in all | busiest thread: share running | most: share waiting for a core |
| --- | --- | --- | --- |
| coordinator | 0.06 | 0.05 | 0.02 |
| ledger | 1.81 | 0.09 | 0.17 |
| log | 3.98 | 0.28 | 0.15 |
| meta | 0.48 | 0.23 | 0.20 |
| store | 2.57 | 0.08 | 0.09 |
| worker | 8.69 | 0.37 | 0.16 |

| worst lag of the six clients, s | aim | before | now |
| --- | --- | --- | --- |
| no fault, at 1 s | 2 | 2.3 | **7.9**, as an interval and a month closed while one machine was starved. The calmest 10 s had 1.8 |
| no fault, at 500 ms, for 40 s | 1 | | **2.0**. The calmest 10 s had 0.98 |
| a worker's machine is cut off | 3 | 8.0, with `skew` | **5.9** |
| a zone is cut off, with the coordinator, and stays away | 4 | 13.4, with `skew` and without the coordinator | **8.0** |

With the zone still away, all six parts of `weir verify` passed, on 1,562,780,303 records and 60 million bills.

The work inside the alignment fell from 36 ms to 11, but the wait for peers did not. The job left a starved machine four times, and came back four times. None of those was a recovery, but each cost 3 to 8 s of lag.
Brokers took 4.0 cores where they had taken 2.1, since they now code and relay. Workers took 8.7 and not 6.1. Exchanges crossed zones with 15 bytes a reading and not 11. The restarts and the early flushes may both add to those two, and we have not told them apart.

## What stands in the way

1. **Every epoch waits for the slowest of 40 workers, once in each stage.** The machines were 70% idle, and the last worker's host withheld a whole core. Shares are equal ranges, so a slow machine can only keep all of its share or lose it.
2. **Every move restarts all workers.** After the zone's loss, the first commit came 3.9 s after the generation had started. Shares of many small ranges would mend both: survivors could keep their state, and a slow machine could give up a part.
3. **A manifest has 3.5 MB,** since it lists every patch of every page. Writing it is half of the decision.

[What the slowest checkpoints were doing](short-checkpoints.md) goes on from here.

## A slow read starved the upload

The simulator's test of backfills, in which a read takes half a second, failed when all of these changes met. A first upload has over 20 steps, and each waited for a whole read, so a checkpoint took 14 s.
While it uploads, a worker now pauses after a slice of 100 ms or more, for a tenth of that time and at most 50 ms. We did not find which change had tipped the test over.

## The third table

The question for this run: with [kept state and borrowed keys](shares.md) and [shorter checkpoints](short-checkpoints.md), what is the lag for ten minutes of uneven keys from 1,000 producers, without a fault, through a destroyed machine, and with a zone that stays away?
One computer could not say, since its producers and workers were short of CPU. Is every bill right?

This is **one run** of `d4f832da` for 600 s, with the first table's method, the workload `skew` and the seed 9301. The interval was 500 ms from second 244 to 314. A worker's machine was destroyed at second 364, and its zone, with the coordinator, was cut off for good at 474.
**One of the six clients never kept up.** Its lag grew by 7.6 s in every 10. It grew at that pace through every fault, and nearly so after the others had stopped, while the coordinator's lag came back to normal.
So its records waited before the log, and not because the cluster was busy.
That client had all five of the workload's hot meters, which we had overlooked: they add 1.7 million readings a second to the 4 million, and fall to the producers 10 to 14 of 30. With 1,020 producers they fall to the fifth client, which was the worst in that run.
So each of its producers was asked for 476,000 readings a second, of which 343,000 were for one partition, and sent about a quarter. By that arithmetic the cluster got 3.9 million a second. Whether the producer or the partition sets that limit is not known.
The lags below are those of the other five. **No aim was met.** Five of the six parts of `weir verify` passed, each on 2.4 billion records and 7.7 million bills. The sixth, on the most starved client, had not ended when the machines were given back.

| worst lag, s | aim | second table | now |
| --- | --- | --- | --- |
| the 90 s without a new generation, at 1 s | 2 | | 2.0 to 2.7, by client |
| no fault, at 1 s, before second 244 | 2 | 7.9 | **10.9** |
| no fault, at 500 ms | 1 | 2.0 | **15.1**. Its first 12 s had 1.9 |
| a worker's machine is lost | 3 | 5.9 | **5.0** |
| a zone is cut off | 4 | 8.0 | **11.0**. Lag was already 4.7 s, from three moves just before |
| the whole run | | | **15.8**, while a worker returned. The median was 1.2 to 1.3, and the p99 7.1 |

In those calm 90 s a checkpoint took 390 ms at the median and 739 at p99: 140 to align, 188 to upload on the last worker, 29 to decide and 16 to commit. The last worker's host withheld 1.1 cores.

### Why planned moves still cost so much

There were 42 generations: 4 recoveries, 7 moves away from a slow machine, 4 returns, and **27 steps in which a worker that had returned took back more of its keys.**

**Restoring was no longer the main cost.** The median worker had its state back after 0.07 to 0.4 s, and the slowest after 0.2 to 1 s in all but three generations. Yet each generation added 1.5 to 2 s of lag.
Its first commit came about 2 s after its start, of which half a second was the wait for the first barrier, and 0.6 to 1.2 s the checkpoint. And **that commit did not move the oldest unread record at all,** though the workers wrote as much state as for a second of input.
So some partition was not read in the first epoch. The logs do not say which, or why.

**The steps made that add up.** Each began right after the second commit of the one before, without asking whether the job had caught up:

| a generation starts at second | 53.2 | 56.2 | 59.4 | 62.9 |
| --- | --- | --- | --- | --- |
| the slowest worker's restore, s | 0.5 | 0.5 | 0.6 | 0.6 |
| lag at its first commit, s | 3.4 | 5.2 | 6.9 | 9.2 |
| at its second | 4.4 | 6.5 | 8.5 | 10.7 |

Lag was usual again 7 s after the last of these commits. A step also takes in any worker that has come back meanwhile, which then needs its own steps, so one series had seven generations.
And the catching up brought verdicts against up to seven machines at once, which later had to return too. Three moves away that began with little lag and had no steps after them cost 3.3, 4.8 and 5.3 s.

**The steps were a wrong guess.** On one computer a generation cost less lag than an ordinary interval, so four small ones looked free. Here they save about half a second of reading, and cost three generations.
A return in one generation should cost about what a move away does. We have not measured that.

After the machine's loss, the generation started 0.4 s after the verdict, and all had restored 0.8 s later. The first commit came 1.5 s after that, and the lag peaked at the second.
After the zone's, the first commit came 1.9 s after the generation's start, where it had been 3.9. But lag stayed between 7 and 11 s for 16 s, while checkpoints were mostly quick. We have not found what held it.

### A thousand producers

A first run on the same machines had 1,020 producers. We stopped it after four minutes, and did not verify it. Eight machines were suspects within 30 s. The job had three new generations in that time, and reached a lag of 23 s.
From then on, the coordinator saw a lag of 3 to 21 s with checkpoints that mostly took under a second, while the clients saw up to 150 s, and one of them 235. So records spent nearly all of that time before they were in the log.
No broker was saturated: the busiest ran its thread for 35% of the time, and waited for a core for 22%. The clients used 75 to 90% of their processors, and their hosts withheld up to 46%.
The worst one had the hot meters. The rest points at the clients, but does not prove it, and does not explain the coordinator's lag. **The run shows nothing about the aim for many producers.**

## The fourth table

The question for this run: with [partitions that are read side by side, and fewer planned moves](first-epochs.md), what is the lag for ten minutes of uneven keys from 1,000 producers, without a fault, through a destroyed machine, and with a zone that stays away?
Which partition has the oldest unread record when the lag is high? Is every bill right? One computer cannot say, since it lacks the processors for that many producers, and its one disk sets the lag.

This is **one run** for 600 s, of `4015c511` with the changes `4df92924` to `1df20608`. It has the third table's method and timing, and the seed 9417, which the priced runs of `kelvane` also have. Twelve clients ran 84 of Weir's own producers each, at its defaults, and named no zones.
The workload was `skew` with `hot_traffic` 0.05 in place of 0.3, so five meters sent 42,000 readings a second each, from five different clients. That makes 4.22 million a second. The hosts withheld less than in the third run: 0.06 cores at the median.

**Every bill was right.** With the zone gone, `weir verify` passed in the parts 0/4, 1/4, 3/4, 2/12, 6/12 and 10/12, which together are the whole: 2,571,022,695 records and 46,564,688 bills.
We had begun with twelve parts, and stopped nine. Each part reads the whole log, and the brokers' threads were full with restoring it from columns. A quarter then took 15 minutes.

**No aim was met.** The lags are those of the seven clients without a hot meter. They leave out the first 30 s, which reached 17.8 s while the coordinator saw 5.9.

| lag, s | aim | third table: 30 producers | now: 1,008 | as the coordinator saw it |
| --- | --- | --- | --- | --- |
| worst without a new generation, at 1 s, in seconds 80 to 220 | 2 | 2.0 to 2.7 | 2.5 to 2.6 | 2.3 |
| worst without a fault, at 1 s, before second 244 | 2 | 10.9 | **5.1** | 4.8 |
| worst at 500 ms | 1 | 15.1 | **4.2** | 2.3 |
| a worker's machine is destroyed | 3, or 5 for untuned producers | 5.0 | **5.0 to 5.2** | 4.1 |
| a zone is cut off, with the coordinator and two of twelve brokers | 4, or 5 | 11.0 | **6.8 to 7.0** | 6.8 |
| worst from 10 s after that | | | 5.5 to 5.9 | 4.1 |
| the whole run: median; p99; worst | | 1.3; 7.1; 15.8 | 1.2 to 1.3; 3.4; 7.0 | |
| an acknowledgement: median; p99 | 0.3 at p99 | | 0.52 to 0.59; 2.6 | |

There were six new generations, where the third run had 42: two moves away from one starved machine, its two returns, and the two faults. The two runs differ in their hosts and their load too, so that is not the changes' gain alone.
No verdict followed a fault while the job caught up. After the zone's loss the coordinator's lag was usual again in 7.5 s. A calm checkpoint took 318 ms at the median and 612 at p99.

### The brokers now set the lag

Each of the twelve ran its thread for 52 to 66% of the time, and waited for a core for another 20 to 36%. They took 8.7 cores, where 30 producers had needed 4.0. The clients had 1 to 4 idle cores of 8, and the median server 2.4 of 3.
The profile of one broker is flat: 24% in the kernel, 8% in coding batches, and nothing else over 6%. By arithmetic a batch has about five readings, and each broker gets up to 20,000 requests a second however many brokers there are.

From second 230 the clients saw 1 to 2 s more than the coordinator, so that time passed before the log. In those minutes one broker's host withheld 0.6 cores, and later two others' 0.5 and 0.8. Only the last got a verdict, at second 568.

**Four of the five hot producers fell behind,** by up to 44, 73, 78 and 207 s, nearly all of it before their acknowledgements. The fifth caught up after its first 50 s. All other records of those clients were on time: their median was 1.2 to 1.3 s.
Five batches of 256 kB in flight are about 15,000 readings, so 42,000 a second need an answer within about 0.4 s. That is arithmetic. It would also explain the third run's hot client, and some of its run with 1,020 producers.

### A first epoch can still miss a partition

| generation | s from its start to its first commit | the oldest unread record moved by, s | its worker's partitions |
| --- | --- | --- | --- |
| a move away | 1.6 | 0 | 1 |
| a return | 2.8 | 1.0 | 1 |
| a move away | 1.6 | 0.1 | 1 |
| a return | 2.0 | 0.3 | 1 |
| the machine's loss | 1.7 | 1.3 | 1 |
| the zone's loss | 2.0 | 0, and 0 at the second commit | 2, and then 1 |

So a move still adds about 2 s, and a worker with two partitions is not the whole cause. Workers that we looked at had restored 0.3 to 0.5 s after the zone's generation began.
A reader opens two connections in a row before its first record, and a busy broker took 50 to 225 ms to answer on a new one. Its fetch then needs the catalog and the stores, through the same busy thread.
We take that for the cause, but the logs do not time a reader's first fetch. Readers that keep their connections and their last fetches from one generation to the next would avoid both. That is not built.

The coordinator's figures are too high by the time that it took to ask where the partitions end. [One way to mend that has failed](first-epochs.md#lag-that-was-not-there). It may have brought about the first move.
