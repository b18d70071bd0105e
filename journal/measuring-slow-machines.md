# Measuring slow machines, before and after the redesign

Before changing how Weir finds a slow machine, we needed to know what each fault cost, and what it looks like from outside.

## How

Fifteen virtual machines of 2 cores in five zones ran `495a828`, with 40 workers, 200,000 readings a second, 7 days of history and 1 s
checkpoints. So a machine carried 1.5 times what it does at full size, and a leading broker half. Their network goes through tunnels, and
their processors differ by up to a factor of two. **Each figure is from one try, and each fault lasted only 20 s**, so a lag near 20 s
means that the fault's end ended it. `weir verify` passed on all 219 million records. The rows are in
[runs/slow-machines-before.jsonl](runs/slow-machines-before.jsonl).

All faults fell on one running cluster, in turn. Such a run has no known length, so `weir measure` can now be ended early, with its report.

| fault | worst lag in s (recoveries during, and after): a plain machine | a leading broker's | the coordinator's |
| --- | --- | --- | --- |
| none | 1.3 to 1.5 | | |
| 300, and 100 Mbit/s | 1.5, 3.4 | | |
| 30 Mbit/s | 19.4 (1, 0) | 21.6 (3, 1) | 20.8 (3, 1) |
| 5 Mbit/s | 21.6 (2, 1) | | |
| loses 2, 5 and 10% of its packets | 2.1, 1.9, 4.2 | | |
| loses 25% | 12.6 (1, 1) | 21.6 (2, 0) | |
| delayed by 150 ms | 2.7 | | |
| 20 disk operations a second | 15.5 | | 15.1 |
| a disk of 1 MiB/s | 11.9 | | |
| 30 busy loops | 3.3 | | |
| stopped for 200 ms, and run for 4 | 15.8 | 20.2 | |
| cut off | 3.7 (1, 1) | 5.7 (1, 2) | 5.8 (1, 1) |
| destroyed; its zone cut off | 6.0 (1, 1); 6.3 (1, 2) | | |

The coordinator's machine also had a leading broker each time, and led the voters except at 30 Mbit/s. We had meant two brokers to lead, but slow
flushes spread the partitions over all seven for most of the run. So the brokers that we struck carried less than planned.

## Where a silent machine's seconds went

| s | |
| --- | --- |
| 0.2 to 0.7 | input that the last commit had not covered |
| 1.8 to 2.1 | until the coordinator gave up on the machine |
| 0.5 to 0.6 | until a new generation started |
| 0.35, or 1.2 to 1.6 | until its first barrier. The longer time came with a leading broker, a zone, and one of three machines with no such duty |
| 0.2, or 1.2 to 2.3 | its first checkpoint. Alignment alone took 1.1 s in four of the five that we looked at, once with no machine missing |

Twice, one worker of a machine that had returned lost its session 13 s later, which cost another recovery. We did not find why.

## What a ping sees

A script sent 32 bytes over idle TCP connections between all pairs, twice a second, beside the job.

| to a machine that is | median, ms | p90 | p99 | worst | share over 100 ms | 1 MiB there and back with no job, ms |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 2.5 | 3.4 | 5.8 | 38 | none | 13 |
| healthy, in a checkpoint | 2.1 | 3.9 | 8.9 | 16 | none | |
| healthy, draining a backlog | 2.4 | 5.6 | 16 | 47 | none | |
| capped at 300 Mbit/s | 2.8 | 3.9 | 35 | 43 | none | 61 |
| 100 Mbit/s | 3.8 | 37 | 220 | 268 | 2% | 171 |
| 30 Mbit/s | 45 | 471 | 2,101 | 3,597 | 27% | 565 |
| 5 Mbit/s | 230 | 930 | 3,151 | 3,472 | 92% | 3,574 |
| losing 10% | 2.1 | 4.6 | 214 | 418 | 9% | 18 |
| losing 25% | 2.7 | 414 | 847 | 3,325 | 29% | 10,264 (one try) |

**A median hides two faults that do harm.** Loss leaves it where it was, and a link of 30 Mbit/s queues only in bursts. The share of late pings tells
them from the harmless ones. And with no job, a capped link pings like a healthy one, so only a large transfer shows whether it is mended.
Disks are alike: at 1 MiB/s the median synced write of 4 KiB still took 0.7 ms, while 2 of 14 took over 2 s.

## After the redesign

We explored on 10 machines, with 78 faults of 30 s, and then tried 44 on 45 machines. [docs/slow-machines.md](../docs/slow-machines.md#what-it-costs) has the conditions,
the figures and the plots. These are the faults that had also been tried at full size before, though not always on a machine with the same duties:

| one machine | checkpoints | worst lag before, s | after |
| --- | --- | --- | --- |
| has a broker, and 30 Mbit/s | 10 s | 96 | 14.1 |
| has 15 Mbit/s; loses 25%; has a disk of 1 MiB/s | 10 s | 29; 22; 21 | 14.0; 11.2; 11.1 |
| has 5 Mbit/s | 1 s | 37 | 7.0 |
| has 20 disk operations a second | 1 s | 11 | 2.2 |
| is cut off; its zone is | 1 s | 7.4; 8.5 | 4.6 in the worst of nine tries; 3.6 of three |

**Some faults show only late in a run.** On 10 machines, silence cost 2.3 to 3.4 s at first. After 20 minutes it cost up to 12.6 s, in stalls of exact multiples of 3 s, which is
the time allowed for connecting. Our reading of the code: repairs had moved the copies that a worker remembered, so it tried the silent store before it asked the catalog. It now asks first. At full size we
put all 15 silences last, 24 to 37 minutes into their runs, and none stalled.

**The verdict is what varies.** Silence was found in 1.3 to 2.4 s, and a new generation committed about 1.5 s after a verdict. Of 27 verdicts on slow machines, 19 came within 3.7 s, and the others
took 5.5 to 16 s. Most of those were of mild faults, which did little harm meanwhile. The three worst lags at 1 s:

| | lag, s | where it went |
| --- | --- | --- |
| a leading broker loses 25% | 11.1 | 13.2 s to the verdict, while checkpoints took 1.7 to 4.2 s and its partitions fell behind. In four other tries that loss was found in 2.0 to 2.4 s |
| a leading broker has 100 Mbit/s | 7.2 | 5.5 s to the verdict, and 1.6 s more to a commit |
| the voters' leader has 5 Mbit/s | 7.0 | It found itself slow at 1.9 s, and made way. Its successor knew nothing of that, and gave the same verdict at 4.7 s |

**When all are slow, the first recovery does the harm.** With all 45 capped at 100 Mbit/s, the first checkpoint took 4.6 s, and nobody was blamed. In the second, one worker gave up on another
that did not answer. Restoring then filled every link. A machine seemed silent, the voters' leader fell, and its successor named four machines 1.8 s after its election. No epoch was committed for 29 s.

**A leading broker fills its own disk first.** In one run both leading brokers had filled their 25 GiB in under 25 minutes, while the other machines had several GiB left.
Lag did not suffer, but `weir status` then spoke of the disks, and not of the suspect.

**`weir verify` waits for a silent ledger node.** The host lost a virtual machine in the middle of a query. The check would have waited out its patience of ten minutes, so we closed that connection by hand, and it went on with another node.

## Every try at full size

These runs were made before the first release. With no fault, lag was 1.5 s with 1 s checkpoints, and 10.8 s with 10 s. Of 43 faults on one machine or zone, one missed its aim.

They were at Kelvane's size: 45 virtual machines of 2 cores, 120 workers, 200 GB of history and 400,000 readings
a second. A slow machine stayed slow for two minutes, and a cut lasted 20 s. `weir verify` passed on all 2,403 million records.
Each figure is one try, none is left out, and an empty cell was not tried. A leader is the voters' leader or the coordinator.

| checkpoints | one machine | worst lag, s: a plain machine | a leading broker's | a leader's |
| --- | --- | --- | --- | --- |
| 1 s | 100 Mbit/s | | 7.2 | |
| | 60 Mbit/s | 3.8 | | |
| | 30 Mbit/s | | 3.9 | 4.3 |
| | 5 Mbit/s | | | 7.0 |
| | loses 5% of its packets | 2.8 | | |
| | loses 25% of its packets | 4.1 | **11.1** | 4.7 |
| | delayed by 75 ms | | 3.7 | |
| | delayed by 400 ms | 4.2 | | 5.0 |
| | a disk of 1 MiB/s | | | 2.6† |
| | 20 disk operations a second | 1.9† | 2.2† | |
| | stopped for 50 ms, and run for 4 | 2.5† | | |
| | stopped for 200 ms, and run for 4 | | 4.6 | 5.5 |
| | stopped for 1,000 ms, and run for 4 | | | 3.6 |
| | cut off | 2.9; 3.4; 4.6 | 3.6; 3.4; 3.9 | 4.2; 3.9; 3.5 |
| | destroyed | 3.7 | 3.4 | 4.0 |
| | its zone cut off | 3.2; 3.5 | 3.6 | |
| 10 s | 30 Mbit/s | | 14.1 | |
| | 15 Mbit/s | 14.0 | | |
| | 5 Mbit/s | | | 11.4 |
| | loses 25% of its packets | 11.2 | 11.1 | |
| | delayed by 400 ms | | | 14.2 |
| | a disk of 1 MiB/s | 11.1† | 11.1† | |
| | stopped for 200 ms, and run for 4 | | | 11.1 |

† The job needed no recovery. Each other slow machine cost one, and its return at most one.

With all 45 machines capped at 100 Mbit/s for 30 s, five became suspects where none should, and lag reached 34 s with 10 s checkpoints.

The plots add a wider sweep on 10 machines, with 27 workers, half the load and faults of 30 s. Every try is a point, and lines join the worst.

![Lag against bandwidth](plots/slow-bandwidth.svg)
![Lag against loss](plots/slow-loss.svg)
![Lag against delay](plots/slow-delay.svg)
![Lag against a disk's throughput](plots/slow-disk.svg)
![Lag against a disk's operations](plots/slow-disk-operations.svg)
![Lag against the share of the processor](plots/slow-processor.svg)

The rows are in [runs/slow-machines.jsonl](runs/slow-machines.jsonl) and [runs/slow-machines-small.jsonl](runs/slow-machines-small.jsonl).
