# Short checkpoints: what the slowest ones were doing

## The problem

On [50 machines](where-the-time-goes.md) at 4 million readings a second, a checkpoint took 470 ms at the median and 2.2 s at p99, where the hardware allows 54. The tables there give medians.
So we went back to that run's logs, and read them epoch by epoch. They show five things.

| seen in the logs | cause |
| --- | --- |
| The median worker had 5 ms of work left at a barrier, and the slowest had 100 to 200 | Records gathered until their sender had just enough time for them. But a receiver on a starved machine needs five times as long |
| The last worker's upload took three to five times its encoding | It was behind with its records too, and each step of the upload waited for a slice of those |
| Of 24,177 uploads, 804 were counted with over 6 MB of state, where 0.7 is usual. They took 5.7 times their worker's median at p90, and the others 1.9. They were a third of all state written | State rides in the ledger's extents, whose rows count as dead bytes. So the open extent looked sparse every half minute, and its patches were moved seconds before they would have been replaced. That write did not yield |
| As the month began, one epoch wrote 11 MB on every worker. It took 2.2 s, and the next 3.1 | Keys are hashed, so all pages of a table are of one size. The bills doubled, all of their pages were split at once, and a split writes a page anew. One computer shows the same epoch, with 25 to 29 MB where 2.2 are usual |
| Lag stayed above 7 s for four more epochs, each under a second, and then fell to 1.8 | Input had piled up in the log. For ten seconds every reading closes an interval and opens a bill, which takes two to three times the work |

The empty checkpoint of 180 ms was on the noisiest cluster. In the first run, before its load, one took 91 to 104 ms: about 35 for alignment, 13 for the upload and 27 for the decision.

## What each change gains

One build had a switch for each. Real processes ran side by side at 1 s, on a computer with a load average of 65 to 120, so **only bytes and counts are exact, and each figure is one run.**
The *slow worker* is one of three that gets 15% of a core, and needs half of that. Times are those of the last worker, as median and p90.

| change | measured on | without | with | costs |
| --- | --- | --- | --- | --- |
| Early flushes, which we had meant to delete | the slow worker: alignment, ms | 81, 107 | 24, 52 | a quarter more messages, and up to 6% of the workers' CPU |
| Gathering ends earlier, by four times the last alignment | the same | 39, 143 | 26, 71 | nothing that we could tell from noise |
| An upload runs before the backlog, for up to 20 ms at a time | the simulator, with a worker that is behind: an upload of 47 MB, ms | 850 | 340 | records wait for as long as the encoding takes |
| Extents that are in use are not emptied, and the mover yields | the slow worker's run: MB/s of state; the largest epoch, MB | 2.15; 7.0 | 1.55; 0.9 | up to four times the dead bytes, for eight epochs |
| A sixteenth of the pages is split in an epoch | a table that doubles in 30 epochs: the most that one writes, as a share of the table | 40% | under 25% | a page may reach 2 MB for some epochs |
| Manifests of tables are packed | 2.5 million meters: a manifest, kB | 194 | 72 | a sort of the patches in each epoch |
| Direct routes for up to 48 workers, and not 24 | 40 workers at a thirteenth of the target's rate: MB/s among workers | 6.8 | 4.1 | 5,060 packets a second for 1,610, and 0.13 cores |

Billing has three stages, so a barrier now makes three hops among 40 workers, and not six. On the 50 machines, direct routes had alignments of 61 and 66 ms, and the grid 116 and 319.
**On one crowded computer they were slower:** 103 ms against 82, since all of those messages take the same few cores. Their cost does not grow with the load. It is under 1% of the cluster at the target, and 9% at a thirteenth of it, where the bytes are worth twenty times as much.

On real processes the upload's priority showed only with a worker that could not keep up: 445 ms at p90 against 607, in runs that were both cut short by a move.

## What lost, or was not built

- **A limit of its own for each page,** from 0.7 to 1.4 MB. A sheet's memory grows in steps of a fifth, so pages still crossed their limits in a few crowds, and the month's first ten seconds wrote 26 MB a worker where they had written 20.
- **Flushing after so much work, with no timer and no forecast.** Input comes in bursts, one for each flush of the log. A burst ended before the next flush was allowed, and its rest lay until the barrier: 8 ms of work where the timer left 1.
- **Manifests as differences from the last.** By our estimate they are a twelfth, and not a third. But a recovery would read a chain of up to 16, and backups and savepoints would have to keep it. Packing needs no state.
- **Workers that write their own parts.** A part names the spans of the epoch's write, so it would be a second write in series on every worker, where the coordinator makes one.
- **Skipping the stage of the prices when it is empty** would save one hop of three. Barriers would have to say which edges were used.

## Three questions that stay open

**The lag of 13 s after 147 s without load was not the job's.** Its checkpoints took 0.4 s meanwhile. Four of the ten brokers used under a tenth of a core for the first ten seconds, and then over a whole one. So records were late into the log.
An idle log has two leaders, and load spreads them. Ten seconds is also how long a broker waits for a silent leader to which it relays, but no log names that. We twice let 15 machines on one computer idle for about as long, once with leaders that then spread, and lag stayed under 1.5 s.

**The voters' leader** took 0.11 cores with 25 machines at 250 ms, and 0.21 with 300. That slope gives 0.46 with 1,000, where the aim is 0.5. A run with 1,000 outgrew the memory that it could have, and was stopped.

**5,000 untuned producers** waited 0.7 to 1.2 s at p99, where the aim is 0.3. The load average was 150, and the two leading brokers took 0.4 cores each, which is about all that a thread got there.
A run in which they waited for 50 s measured its clients: those ran for 9 s and waited 42 s for a core, with answers unread in their sockets.

## Where these meet other features

| they meet | what happens |
| --- | --- |
| a rolling upgrade | Manifests are packed only from cluster version 3, and such a checkpoint names format 5 of the state. Routes come with each deployment, so two releases agree on them |
| a job's program of 0.3.0 | It refuses format 5 by its heading, and changes nothing. So after `weir raise-version` and a checkpoint by a new program, the job cannot go back to it |
| a backup, a restore or a savepoint | They copy a manifest and its extents as before. Both forms of a table's manifest are read |
| state beyond memory | Splits do not wait unless all pages fit |
| a bucket that is slow | The mover's writes wait for it as archives' merges do, and no checkpoint waits for them |
| a source in SQL with `idle_after` | Its records do not gather, as those of a job in Rust with event time do not. A review found that an early barrier could take their partition for idle |
| a crash, a rescale, names and rights | Nothing else is stored or sent |
