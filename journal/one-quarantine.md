# One kind of evidence, one explanation, one quarantine

## The problem

Each fault campaign had added a mechanism for finding who holds the cluster up, and none had removed one. "The fewest machines that
explain the failures" was written twice. A machine or a worker could be kept out in five ways, each with its own record and its own way back.
And [a starved worker still fell between them](bugs/starved-worker-and-far-leader.md). The aim was one mechanism, a third smaller, under the same fault tests.

**It is one mechanism now, but only a sixth smaller.**

## What we chose

| | before | now |
| --- | --- | --- |
| evidence | pings and disks in `Lateness`, naps in `Naps`, failures in `Blame`, and five detectors with their own counters | `Evidence`: a wait between two machines, or on one, that was late or not |
| explanation | `Lateness::culprits`, `Blame::find` and `judge_naps` | `Evidence::culprits`, called by the judge and by the coordinator, each with its own ranking |
| quarantine | `suspects` and `left_out` in the catalog, with two commands | `suspects`, and the command `Quarantine` |
| the way back | `Trial`, and terms in the catalog | `Probation`, in the judge |
| the coordinator's waits | one function and one set of counters for each kind | one table of waits, each with a limit, and one path from there to the probe and the quarantine |

These mechanisms are gone:

- **Naps.** Each process woke 16 times a second to see how late it woke. Now a timer of about 250 ms is drawn at random, which no rhythm of stops can dodge, and its lateness
  is evidence like a disk's wait. A broker, a store or a coordinator wakes four times a second for it, and a watchdog eight times. When a process gets one tick for everything, that tick can be the sample.
  A report no longer says what period it covers, and the judge adds up by machine, so one beat for a machine can carry the merged reports of its processes.
- **Confirming blame by a recovery** (`pending`). The probe on other machines now always tries the sources and the sinks. The cost: if a sink without `check` hangs for all, and only a few
  workers have output for it, their machines are quarantined for 20 s.
- **The coordinator's probe of its own machine.** It gives way, and its successor finds the workers beside it. That takes about 10 s longer.
- **Renewing terms while the job waits for a second machine.** A machine that stalled is released just after a commit instead.
- **Separate counts for lost and for failing workers,** the rule for readers that give up, the allowance for `most_waited`, the watch for a coordinator that no worker answers, and `Rounds`.

Four things stay outside, on purpose.

- The try without a failing machine's workers lasts until the next commit. In the catalog, a bug in the job would have put sound machines into quarantine for minutes, and they would have stayed there after the upgrade that mends it.
- A worker that keeps being taken for dead is passed over alone. We first quarantined its machine. But that may move the coordinator, whose successor knows nothing of it: nine generations, where the test allows three.
- A worker whose thread hangs is passed over alone, so that a cluster of one machine goes on too.
- A store's client still remembers which stores failed it (`peer.rs`). That decides how many copies a write gets, and works within 50 ms, where the judge needs 2 s.

## Sizes

Lines without tests, by `wc -l`.

| file | before | now |
| --- | --- | --- |
| `catalog/health.rs` |  | 207 |
| `catalog/health/left_out.rs` | 115 |  |
| `catalog/health/mod.rs` | 184 |  |
| `engine/coordinator/blame.rs` | 104 |  |
| `engine/coordinator/brokers.rs` | 47 | 47 |
| `engine/coordinator/busy.rs` | 49 | 49 |
| `engine/coordinator/giving_way.rs` | 70 | 52 |
| `engine/coordinator/loads.rs` | 142 | 156 |
| `engine/coordinator/machine/absences.rs` | 55 |  |
| `engine/coordinator/machine/blame.rs` |  | 175 |
| `engine/coordinator/machine/notices.rs` | 134 | 134 |
| `engine/coordinator/machine/progress.rs` | 431 |  |
| `engine/coordinator/machine/stalls.rs` |  | 280 |
| `engine/coordinator/machine/strikes.rs` | 73 |  |
| `engine/coordinator/machine/wait.rs` | 52 |  |
| `engine/coordinator/probe.rs` | 83 | 74 |
| `engine/coordinator/roster.rs` | 162 | 167 |
| `engine/coordinator/workers.rs` | 191 | 191 |
| `engine/worker/share/headway.rs` | 92 | 92 |
| `engine/worker/watchdog.rs` | 124 | 127 |
| `health/evidence.rs` |  | 131 |
| `health/judge/evidence.rs` | 292 |  |
| `health/judge/mod.rs` | 271 | 218 |
| `health/judge/naps.rs` | 47 |  |
| `health/judge/probation.rs` |  | 120 |
| `health/judge/trial.rs` | 167 |  |
| `health/judge/verdicts.rs` | 223 | 161 |
| `health/judge/waits.rs` |  | 256 |
| `health/lateness.rs` | 167 |  |
| `health/lib.rs` | 23 | 22 |
| `health/presence.rs` | 94 | 95 |
| `health/report.rs` | 69 | 82 |
| `health/rounds.rs` | 58 |  |
| `health/timeouts.rs` | 192 | 193 |
| `log/stall.rs` | 63 | 63 |
| `meta/prober.rs` | 267 | 263 |
| `meta/vitals.rs` | 71 | 73 |
| `store/client/hedge.rs` | 80 | 80 |
| `store/client/peer.rs` | 249 | 249 |
| all | 4,441 | 3,757 |

Why not a third: about 1,500 of the lines are connections, the roster, rates for the console, hedging and the table of times, which decide nothing about who is at fault, and hardly changed.
In the judge, every remaining rule is demanded by a test of too much zeal: the excuse of being busy, the witnesses, the quota, the leader's allowance, the leader that is not heard.
We rejected on paper a probation by time alone, with no trial traffic. It would save some 200 lines, but a capped link that is taken back after 16 s and 40 s costs three recoveries in two minutes, and `limping.rs` allows two.
Sending the coordinator's waits to the judge in its reports would save none, since the coordinator must still decide when to end a generation.

## What we got wrong

- **With the limit of 30 ms for timers too, the leader was convicted where all had one quota** (`nobody_is_dropped_if_all_are_slow_or_behind`). A wait under 100 ms for the processor now counts only once the witnesses have shown that they have time to spare.
- **One ladder of 16, 40, 120 and 240 s for all probations without trial traffic.** A wrongly blamed machine came back just before the second try at a hung partition was over, and began that try anew (`hung_reads.rs`). The terms after stalls are as they were.
- **Counting the probation after stalls in the judge's own ticks, with relapses of any ailment.** In a storm each silence and each new leader began it anew, so such machines stayed out for minutes. In seed 435 all three workers were then suspects, and the job ran on all of them, the one
  with a wrong MTU included. That probation now goes by the catalog's time, and has its own count of relapses. And if all workers are suspects, the job runs on those that have not just failed it, which the old code did not do either.
- **Two waits that were overdue in one look ended the generation twice,** which broke an assertion (`a_coordinator_that_finds_its_own_machine_second_leaves_both_out`). The first now ends all others, and no read is blamed while a checkpoint waits for storage.
- **Two samples of a timer in a second were too few** to find a broker that is stopped for 300 ms and run for 25 within 30 s. And **with the stalls of trial traffic in the limit for timers,** a machine that was stopped for 260 ms hid among others that were stopped for 40.
- **A link of 100 KB/s sent only seven slow pieces in 15 s,** one short of failing its probation, and passed by adding up its good spells (`silence_and_flapping_cost_little`). Three slow pieces are now enough after 6 s without a quick one.
- **Keeping one piece of trial traffic for each witness** left three samples, and a mended suspect took 82 s to return among noisy machines. All pieces of the last 15 s count now.

## The finer rules

The *judge*, in the voters' leader, weighs silence, pings, timers and disks. Waits must be late for about 2 s, or now and then for longer.
A wait is late if it is over 100 ms, four times what is usual among the machines, and more than could befall any of them by chance.
While the job falls behind or a producer of small batches is held up, 30 ms is enough, except for a disk.
The leader's own machine is allowed longer: twice as long while others are short of processor time too, and up to eight times with hundreds of workers, most of all while they call it for a checkpoint.

A process does all of its periodic work at one *tick*, twice a second on the wall clock, so its machine's beats reach the leader together.
It notes how late it wakes for that, and for one more timer in between, which is drawn at random. Clocks need not agree.
With over 64 workers, each notes that only once a second, and one that answers within 30 ms is polled every 0.8 s and not every 0.4 s.

The judge convicts nobody

- if it would take more than two in five of the machines to explain the waits, so also in a cluster of one or two;
- unless that machine's waits are late four times as often as all others';
- for being late while it carries more than the prompt machines, and over half of what a sound one can;
- for a short silence while most machines' reports are overdue too;
- for a [long operator](../docs/guarantees.md).

A suspect is still used if nothing else will do: as the only broker or coordinator, or as the third of three stores. Such a store
is passed over for 15 s once it holds a write up for 250 ms. With stores in three zones or fewer, that write has two copies.
A suspect's copies still count, and are not made anew unless it is also down.

A voter on a suspect leads only if no other can, and offers the lead again after 20 s, then 40 s, and so on. Voters wait longer after each
election that fails, so they find a leader with round trips of over a second.

A starved worker must answer four times as slowly as the others, and its timers or its records must be four times as slow too.
One failure of a machine's workers is enough after a wait of 5 s, and the two cures must fall within ten of their commits.

Before a wait for storage, a partition or the coordinator counts, another machine must reach the sources and the sinks (`Partitions::identity`
and `Sink::check`), and make a small write in a twentieth of that time. So an outage for all costs no machine.
If a quarantine does not help, another machine is tried, and a second machine of one zone takes that zone with it. The limits double meanwhile, and
are longer where checkpoints are slow, so work that just takes long gets done in the end.

Reads and writes wait for no verdict. One that waits for a single store for 50 ms, and four times as long as for the others, is also sent
elsewhere (a *hedge*). An acknowledged write has as many copies as ever. A process then prefers other stores for 15 s, or for a minute if a call
went unanswered for 4 s. [journal/slow-copies.md](slow-copies.md) has the measurements.

## Probation

A suspect is released after its *probation*, which begins anew whenever its waits would convict a sound machine. It must also keep up with
*trial traffic*: pieces of 1 MiB over its network or to its disk, in at most four times what they take sound machines. An idle link
of 30 Mbit/s pings like a healthy one, and shows only so.

After stalls, it is released just after a commit, or 30 s later if none comes. While more than two in five of the machines are suspects,
probation after a cut or slowness takes 10 s. A new leader of the voters begins each probation anew, except after stalls.
