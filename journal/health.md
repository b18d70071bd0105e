# One account of health

## The problem

Eleven mechanisms in six crates decided who was slow or gone. Each had been added for one failing test, had its own fixed threshold, and
knew nothing of the others. So a limping machine lost one role and kept the rest, or was dropped, looked well once it was idle, and was taken back.
At full size a link of 30 Mbit/s cost 96 s of lag, where a cut cost 7. [Smaller runs](measuring-slow-machines.md) showed the same for loss, disks and processors.

## What we chose

One state machine, the judge (`crates/health`), runs in the voters' leader. Its verdicts go into the catalog, and from there onto the sessions that every
role already watches. So following a verdict is one more condition where a role asks who is up. [docs/slow-machines.md](../docs/slow-machines.md) has the rules.

| question | choice | why not the other way |
| --- | --- | --- |
| What is timed? | Pings of a thread that has nothing else to do, and the stores' own disks. | Real requests wait for busy processes too. With those we could not tell a slow machine from a long operator or a hot key. |
| What is compared? | How often a machine's waits are late. | A median misses two of the worst faults. At 25% loss it was 2.7 ms against 2.5, while 29% of pings took over 100 ms. |
| Which end of a late ping is to blame? | The fewest machines that explain all late ones. | A score for each machine blames a slow machine's partners, and needs special cases for zones and cuts. |
| Who judges? | The voters' leader, itself included. | Gossip would need its own agreement. The price is that a slow leader finds itself out slowly, which is still the worst case. |
| How does a suspect return? | By carrying 1 MiB pieces about as fast as sound machines. | An idle link of 30 Mbit/s pings like a healthy one. It shows only in a transfer: 565 ms against 13. |

The old design timed real requests, and took machines back on pings. The other rivals were not built: we rejected them on paper, or on the pings that we had recorded.

## What we got wrong

Nearly all of it was found by `weir-simulation sweep`, and most by its column in which *all* machines are slow. Finding a slow machine was easy. Not finding one was hard.

- **Some machine is always the unluckiest.** With 1% loss on every link, one was convicted within seconds. Its waits must now be late four times as often as
  the others'. That was not enough while counts were small, so the others' count is raised by three standard deviations.
- **The busiest machine is the first to be late in an overloaded cluster.** Dropping it moved its work to the next, which was dropped in turn. On real machines that
  were all capped at 100 Mbit/s, that cost six recoveries and 25 s without a commit. We had excused a machine that carried more than any prompt one, but our byte counts were
  too rough. Now three sound machines carry a piece of trial traffic before any verdict, and no wait is late that is under a quarter of what that took them.
  The bytes of a full link are counted in rare lumps, so the excuse now goes by the recent peak.
- **A process that is kept from running sees a slow disk.** So its stalls are taken off its waits.
- **An idle machine with a small quota of processor time passes any trial of its network.** It returned and failed again, at three recoveries. A piece now includes 16 ms of computing.
- **That piece took 167 ms in the simulator,** whose timers are late on purpose, and so raised the threshold for everybody. A capped broker was never found, and lag reached 117 s.
  The same could happen for real: where sound machines need long for a piece, the judge is that much less keen.
- **Trial traffic choked the links that it tried.** A piece now works up from a sixteenth of its size, and stops as soon as it is slow.
- **A slow leader judged itself slowly,** since it counted time in its own ticks. Counting real time took its worst cases from 8.3 and 10.9 s to 5.1 and 5.3 s. Silence is still
  counted in ticks, so that a leader that was paused blames nobody. Its resignation must also be the last thing that it sends, or its followers go back to it.
- **Fixed limits on silence drop machines when all lose packets.** The limits now grow with how overdue most machines' reports have lately been.
- **Loss and bursts were reported as a cut,** for 5 of 19 real machines. A cut now means links that are late every time, beside others that never are.
- **Two mended suspects shielded a third machine,** since they filled the quota and failed their trials on its pings. [An independent check](check-of-slow-machines.md) found that: commits stopped for 89 s.
- **A queue just under 100 ms went unseen once hedges had relieved the link,** while that machine's worker fell behind. The lower limit of 30 ms now also holds while the job falls behind.
- **One slow piece cost a suspect eight good ones,** so on an overloaded computer a sound machine never returned. Now only the second in a row counts.
- **Readers waited 3 s for a store that was known to be silent,** because the other copies that they remembered had moved. Only runs of twenty minutes on real machines showed it.
- **A coordinator that was taken for dead could claim the job,** and lose it at once to the next such: 19 generations in a few milliseconds, after all machines had stalled.

## What it costs in the simulator

Each fault lasts two minutes, with 1 s checkpoints. These are the worst lags in seconds over six severities, with seed 0.

| fault | a plain machine | a leading broker's | the voters' leader's | the coordinator's |
| --- | --- | --- | --- | --- |
| bandwidth | 4.5 | 5.4 | 6.1 | 4.0 |
| loss | 3.8 | 5.6 | 5.6 | 4.2 |
| delay | 3.3 | 3.9 | 5.3 | 3.7 |
| disk | 1.4 | 3.3 | 3.3 | 4.0 |
| stops | 3.3 | 5.1 | 8.0 | 3.6 |
| throttling | 3.8 | 8.0 | 8.0 | 5.3 |
| silence | 2.1 | 2.3 | 2.4 | 2.5 |

Of these 345 runs on 5 and 15 machines, 2 were over a limit, by less than 0.1 s, and none cost more than 1 recovery. A silent zone cost 2.4 s.
With *all* machines slow alike, 26 of 86 runs had a recovery. Most of those faults stop the job outright, but the list below has the ones that do not.

    weir-simulation sweep --machines 5,15 --interval 1 --victim plain,broker,voter,coordinator,zone,all --flapping 0

## What is left

- **An overloaded network still gets machines dropped.** With all 45 real machines capped at 100 Mbit/s, [five became suspects](../docs/slow-machines.md#what-it-costs), after the changes above for busy machines.
- **A fault whose good spells last over 16 s costs four recoveries:** out, back after its first trial, out again for as long as it flaps, and back at the end. No first trial can foresee the second spell.
  After a silence the trial is short, so spells of 5 s are enough. We lengthened the trial after slowness from 10 s for a test with spells of 15 s, which only moves that limit.
- **A leader that is starved of processor time finds itself out slowly.** One seed of four took 10.2 s at 0.15 of its usual share.
- **A processor quota that all machines share, but only the busiest reaches,** makes that one a suspect if 16 ms of work fit into the others' quotas.
  Its duties then make the next one a suspect. On 15 simulated machines that cost up to six recoveries.
- **With 1% or 5% loss on every link, or all links very narrow,** five simulated machines still had a needless recovery or two with some seeds.
- **From about 12% loss on every link,** no checkpoint finishes, and processes still run into the backstops. That restarts the job, which was standing still anyway.
- **A narrow link that keeps no queue** delays no ping. The brokers then spread their partitions, but nobody becomes a suspect.
- **The code is longer.** We had meant it to be shorter. The new crate has about 1,300 lines without its tests, and the seven crates that follow it grew by 200 in all: the old mechanisms were
  small, and the prober, the verdicts in the catalog, hedging and the pace of repairs are new. Three old limits remain as backstops: on the coordinator's polls, the workers' pings, and a call to a store.
