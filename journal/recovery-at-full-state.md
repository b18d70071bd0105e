# A recovery at full load and full state

The aim is 10 s of lag through the loss of a machine, with 40 million meters and 1 s checkpoints. [Earlier work](shorter-recovery.md) cut the timers. This is about the work that follows them.

**Read the figures with care.** The computer had a load average of 30 to 180 on 32 cores, so a worker got a tenth to a third of a core. Its disk had room for 16 million meters at most.
CPU times are from `perf`, and repeat well. Times on the wall do not, and each is from one run. The runs were of this kind:

    weir bench --jitter --meters 5000000 --seconds 42 --interval 1s --producers 4 --fault pause --fault-machine broker --fault-at 30s

## What the seconds consist of

| part | measured | grows with |
| --- | --- | --- |
| input that the last commit had not covered | the usual lag | |
| noticing a worker that was killed | 0.1 s | nothing |
| noticing a frozen machine, or the coordinator's | 1.0 to 1.2 s | nothing |
| the same, if it led the voters | 1.5 to 1.6 s | nothing |
| fencing, finishing commits, and waiting for more verdicts | 0.3 to 0.4 s; 0.8 and 1.8 s once each, and we do not know why; 1.0 s when it waited for an election | nothing |
| moving partitions | not seen: the verdict does it, before the new generation | |
| dropping the old state | under 30 ms of CPU | a worker's state |
| **bringing pages back** | **200 to 290 ns of CPU for each meter** | a worker's state |
| **until a commit covers much of the backlog** | **two to five checkpoints, of 1 to 4 s each** | a worker's load |
| repair | it begins 15 s after the verdict | |

So a worker with 10 million meters needs 2 to 3 s of a whole core for its pages, and one of sixteen with 2.5 million needs 0.7 s. The floor is about 20 ns a meter, which is writing its 195 bytes once.
**More workers shorten a recovery more than anything below does,** since each has one thread.

## What we changed

| change | what we saw | what it gained by itself |
| --- | --- | --- |
| A worker keeps the memory that it frees | The heap gave the old state back to the kernel, and then faulted it in again. That was 40 to 45% of a restore's CPU | Faults took 110 ms for each worker, not 220. Its share grows by a quarter, so some remain |
| Sources wait while a snapshot is packed | Records that came meanwhile could only join queues, which cost up to an eighth of the CPU, and made the commit wait for them | While catching up, uploads took 0.5 to 0.75 s, not 1.1 to 3.7 |
| The second epoch reads for half a period | The first barrier falls while pages come back. The second came a tenth of a period after it. In one run both covered next to nothing | Not measured alone |
| Records go on coming while pages are read, and four reads overlap | An operator stopped the whole worker for each read, even one of three pages | None that we could see: workers were waiting for a core. With eight reads, 9 were hedged where 3 had been, so it is four |
| A page comes back with the room that it had | It came back exactly full. Its first new key then copied it, and often split it, which writes all its tables again: 72 to 100 MB, where such epochs write 12 to 40 | Not measured on a cluster. That splits explain those bytes is inferred from the profile |

With the first four, and both builds running at once, the oldest input was 10.7 s old at worst, beside 12.8 s. That is by the coordinator's count, just after each commit.
With 4 million meters and the voters' leader destroyed, the worst lag was 6.3 s at a load average of 140, and every bill was right. None of these runs had 40 million.
On a quiet computer that had, with 15 workers, a destroyed coordinator cost 8.6 s before and 5.8 s after, and a frozen leader or broker 6.0 and 6.6 s after. Those are single runs, and "after" has other savings too.

## What we did not build

- **Keeping pages that have not changed.** Contracts never do, and are about half of the cost. But shares are ranges, so when the first of five workers is lost, the second keeps only a fifth of its new share.
  The slowest worker decides. It would take shares made of many ranges, in exchanges, archives and the ledger's files.
- **Unpacking on other cores.** A job's values need not be `Send`. Only the bit-unpacking could move, which is under a tenth of the cost.
- **Reading all pages at once.** A restore must read nothing that is idle.

## Wrong guesses

- That dropping gigabytes of state would hold the thread. Pages are few and large.
- That repair competes with the restore. It starts later, and is [paced](slow-copies.md).
- Our first faults came 11 to 15 s into the load. The job had then not yet seen every meter once, and the splitting of growing pages looked like a cost of recovery.
