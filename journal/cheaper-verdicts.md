# Sooner verdicts on silence, and cheaper ones on slowness

## The problem

A recovery was mostly timers: a second of silence and 0.3 s for more verdicts, and 0.4 to 0.5 s more if the voters' leader was lost. With 1 s checkpoints, the aims are 3 s of lag through a machine and 4 s through a zone.
And every verdict was a whole recovery, also for waits of 35 ms while output was on time. On 50 real machines, the catching up after a lost zone made sound machines look slow. Each such verdict cost another recovery, and lag reached 13.6 s.

## Silence

[We had left these timers](shorter-recovery.md#what-we-left), since shorter ones let a lost packet or a starved process cost a recovery. They are now shorter only where neither has been seen for 15 s.

| timer | before | now | when |
| --- | --- | --- | --- |
| a silent machine | 1 s | 0.6 s | Two peers get no answer within 150 ms, and none of the three has met a delay of over 100 ms. |
| more verdicts | 0.3 s, in the coordinator | none | The judge holds a verdict, for up to 0.3 s, only while another machine may have fallen silent at the same moment. |
| a follower's patience | 0.8 to 1.2 s | 0.5 to 0.9 s | It has missed no heartbeat. |
| a new leader's verdict | 0.5 s | one try by two peers | As for any silent machine. The peers hold the memory of delays, so it outlasts the election. |

The judge asks peers to try a machine as soon as its report is overdue. Calm pings reach a machine about four times a second, at random, and two of those would have taken as long as the old limit.
The limit is not 0.5 s, since that is the beat of an idle store: a stalled supervisor alone would then make its machine silent.

These are the worst lags in seconds, in the simulator with 10 machines, over seeds 0 to 3. The simulator's state is small, so add a restore.

| | a plain machine | a leading broker's | the voters' leader's | the coordinator's | the leader's zone |
| --- | --- | --- | --- | --- | --- |
| before | 2.1 to 2.6 | 2.3 to 2.8 | 2.7 to 3.2 | 2.0 to 2.5 | 2.6 to 3.1 |
| after | 1.2 to 1.8 | 1.6 to 2.0 | 1.5 to 2.2 | 1.6 to 2.2 | 1.6 to 2.1 |

    weir-simulation sweep --machines 10 --interval 1 --symptom silence --flapping 0 --seed 0

Each cost one recovery. The four changes were measured only together, and a seed's fault falls at another place in the interval in each build.

**The price:** in a steady cluster, a machine that stands still for 0.6 to 1 s now costs a recovery, and a leader that stands still for 0.3 to 0.8 s may cost an election.

## Slowness

The job stays on a machine whose network or processor is slow, and leaves it just after a commit. The catalog lets a slow coordinator stay for as long as its job commits, so that it can hand over too.

- **Our first rule** was to move at the first commit that left input older than half an interval. That ignores what a move costs: at 4 million readings a second, about 3 s of lag while state is loaded again.
  And a job that is catching up is always late, so the rule would have moved it again and again. It is in the commit "Leave a slow machine at a commit".
- **Now lateness is added up,** and the job moves once the sum passes the cost of a move. That is taken as twice the time that this generation needed for its first commit, and at most 3 s.
  Until a generation has been on time once, only lag above its earlier peak counts, and none during five times that cost.
- **With long intervals the job does not wait for two.** At 10 s that alone would be all the lag that is promised. It waits for one interval and 3 s.

In the simulator, links that are 60 ms longer bring a verdict. With 10 s checkpoints that now costs no generation, and with 1 s one planned change. Before, any such verdict cost a recovery.

Waiting for a commit has a price where the verdict is right. Over 24 cases of delay and narrow links on five machines, with seed 0, the worst lag was 7.2 s where it had been 8.6 s, and most cases moved by under 0.7 s.
But with 150 ms of delay it rose from 3.1 to 5.2 s on the coordinator's machine, and from 3.9 to 5.4 s on the leader's.

## What is left

- **Survivors still drop their state.** Shares are equal ranges, so every worker already loads a part of what was lost, but it also [loads its own again](recovery-at-full-state.md#what-we-did-not-build).
- **A slow coordinator is replaced after two intervals without a completed checkpoint, or before its generation's first,** even while the job catches up. The catalog does not know that it does.
- **A killed machine still waits 0.3 s** for others to go, since its connections close before any verdict.
- Brokers and the voters' leader leave a slow machine at once, as before.

## Where it meets other features

The catalog keeps one new number for each job, the running time of its latest checkpoint, from cluster version 3. Without it a slow coordinator is replaced as before. After a restore no generation is established, so the number is not used.
A change of the plan that is under way goes first, and its new generation leaves suspects out. A crash during a hand-over is that of any planned change. A job's program of 0.3.0 leaves a slow machine's workers at once.
Under a leader of 0.3.0, verdicts of silence may come apart, and a zone may cost two generations. Names, expiry, buckets and rights have no part in it.
