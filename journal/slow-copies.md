# Keeping a slow copy off the path of writes and reads

## The problem

A write waits for three disks, so one slow store sets the pace of all who write to it. The store's client used to judge that by
itself, with pings, probes, a count of lags, suspect zones and a patience that grew. Now [one judge](../docs/slow-machines.md) gives
verdicts on machines. A verdict takes one to three seconds, and some faults get none. We built two ways round a slow copy.

- **Moving away.** Each client watches the verdicts. One ends its calls to that store, and its open extents there.
- **Hedging.** A call that takes 50 ms, and four times what others do, is also made without that store, and the first to finish counts.
  For a write that is a whole new extent, so what is acknowledged is still synced on three. A store that loses is passed over for 15 s.

With either, the catalog gives a suspect no new copies. All figures are simulated.

## Writes and reads

`cargo run --release -p weir-store --example slow_copies` has nine machines, which write and read 32 KB ten times a second and so each carry
about 900 kB/s. The fault lasts 30 s. These are the worst write and the worst read of three seeds, in ms.

| one machine | neither | moving away | hedging | both | MB sent, moving away / both |
| --- | --- | --- | --- | --- | --- |
| has no fault | 32, 10 | 35, 11 | 32, 10 | 35, 11 | 250 / 250 |
| is dead | 4,041, 4,005 | 1,092, 1,068 | 77, 54 | 79, 56 | 251 / 252 |
| is dead, with another | 4,044, 8,005 | 1,097, 1,096 | 140, 105 | 140, 55 | 221 / 221 |
| is capped at 600 kB/s | 15,306, 3,002 | 17,570, 3,479 | 89, 56 | 86, 56 | 233 / 248 |
| is capped at 50 kB/s | 6,601, 4,006 | 2,487, 2,494 | 79, 55 | 79, 55 | 279 / 283 |
| loses 25% of its packets | 7,807, 4,005 | 2,483, 2,183 | 82, 56 | 85, 57 | 263 / 258 |
| is delayed by 40 ms, and gets no verdict | 186, 84 | 189, 85 | 89, 55 | 85, 56 | 247 / 249 |
| has a disk of 20 operations a second | 1,694, 541 | 1,193, 691 | 86, 54 | 87, 54 | 248 / 249 |
| stops for 200 ms after every 4 | 805, 202 | 728, 202 | 87, 56 | 78, 56 | 291 / 291 |

With no fault there was no hedge. With one slow machine, there were at most 32 in about 4,800 calls. At 600 kB/s moving away sent less because it
fell behind. Hedges do cost something when all are overloaded. Here are the useful MB, of 155 wanted, and the MB sent.

| all machines | neither | moving away | hedging | both |
| --- | --- | --- | --- | --- |
| are capped at 1,200 kB/s | 107, 181 | 104, 177 | 98, 198 | 100, 195 |
| are capped at 600 kB/s | 60, 100 | 62, 104 | 49, 107 | 52, 112 |
| have disks of 100 operations a second | 139, 224 | 139, 224 | 139, 225 | 138, 235 |
| have disks that take 300 ms | 92, 161 | 95, 168 | 94, 202 | 95, 182 |

## The whole job

`weir-simulation sweep --interval 1 --flapping 0` imposes 43 faults for two minutes each. `--plant store-never-hedges` leaves only moving
away, and `--plant store-client-ignores-verdicts` only hedging. This is each run's worst lag in seconds, as the mean and the worst of the
faults, with one seed. With no fault it is 1.3.

| | moving away | hedging | both |
| --- | --- | --- | --- |
| a plain machine of 5: the 12 faults of its disk | 2.8, 3.9 | 1.3, 1.4 | 1.4, 1.6 |
| the other 31 | 2.6, 3.8 | 2.5, 3.9 | 3.1, **21.6** |
| the leading broker's machine of 15: its disk | 2.8, 3.8 | 3.1, 8.4 | 2.8, 3.7 |
| the other 31 | 3.6, 10.2 | 3.1, 8.2 | 3.5, 6.6 |
| all of 5 have 0.8 of the bandwidth that they need | 94 | 108 | 93 |

**Hedging can hide a slow link from the judge.** That is the 21.6 s. The link was capped at 0.4 of its usual traffic. With the store's
traffic gone from it, its pings were seldom late, and the verdict came after 38 s. Its worker was still in the job all that time. Over twelve more
seeds of that fault the lag was 2.7 to 8.2 s with both ways, and 3.3 to 4.9 s without hedges. This is not mended.

## What we chose

Both. With one or two faulty machines, hedging takes a write's worst wait from seconds to under 0.15 s, and is all that helps against a fault without a verdict. For the whole
job it shows mainly with disks, since other faults cost a recovery anyway. Moving away leaves about a third of the hedges where a machine is
dead, keeps readers from a suspect that they would try again every 15 s, and is all that helps a write among three machines, where no hedge has
anywhere to go. Hedging alone was over the sweep's limits three times in 86, and each of the others once.

We had hoped that the client would be shorter. It has about 1,150 lines, and had 1,030. It pings nobody. Beside the verdict, it remembers three times
for each store, which all run out within a minute: until when to prefer others, until when to go a copy short rather than use it, and a longer
time limit. Those are for a store that fails only this process.

Making no hedge while the other copies take over 100 ms won back about half of the loss at 600 kB/s. We left it out, as it would also
stop the hedges of large writes.

## Repairs

A store used to fetch eight pieces of 1 MiB at once, whatever its links and disk could take. Now it has a window for reads and one for writes
(`store/server/pace.rs`), which aim at a queue of 25 ms. Here one machine of ten is lost. The time is from 16 s after that, which is about when
repairs begin. A client writes 32 KB ten times a second meanwhile.

| all machines | seeds | seconds, before / now | the worst write in ms, before / now |
| --- | --- | --- | --- |
| have no limit, with extents of 64 MiB | 4 | 0.77 / 0.78 | 27 / 27 |
| have 1 Gbit/s and disks of 200 MB/s, with 64 MiB | 4 | 0.89 / 0.90 | 37 / 38 |
| the same, with 4 MiB; with 100 KiB | 4 | 0.76 / 0.78; 0.32 / 0.33 | 60 / 56; 31 / 31 |
| are delayed by 5 ms | 4 | 0.51 / 0.66 | 100 / 100 |
| become delayed by 20 ms during the repair | 4 | 1.7 / 4.7 | 179 / 179 |
| have links of 12 MiB/s | 30 | 2.4 / 2.7 | 343 / 150 |
| have links of 2 MiB/s | 30 | 10.7 / 9.4 | 597 / 167 |
| have disks of 2 MiB/s | 30 | 10.9 / 9.8 | 11,121 / 195 |
| have disks of 100 operations a second | 30 | 1.1 / 2.5 | 397 / 320 |

Without windows, a sound machine got a verdict in 34 of the 120 runs of the last four rows. The judge has since learnt to allow for queues. With that,
and with repairs that hedge, it was one. With windows it was none, under either judge. A window starts small, which costs about ten round trips each time that repairs begin.

What we got wrong on the way:

- **One window for a piece's read and its write** deadlocked. A piece that was read ahead held room that the piece before it needed.
- **Smaller pieces, but as many,** took 26 s on the disks of 100 operations. Such a disk needs fewer pieces, not smaller ones.
- **One measure of what a piece should take** made a repair from two stores that were 80 ms away take 23 s, and not 1.5 s. A store whose
  pieces stay late however the window shrinks now counts as far. Repairs also hedge, like any read.
