# Which keys move, and what the others keep

## The problem

[On 50 machines](where-the-time-goes.md), the loss of a machine cost 5.9 s of lag, that of a zone 8.0 s, and a planned move 3 to 8 s. Timers were about 1.5 s of that.
Shares were equal ranges, so one worker fewer shifted them all. Every worker dropped its state, read and decoded a million meters, and wrote most of them again.

## Who owns which keys

| option | most that one worker must read, if one of 40 goes; if a zone of 8 goes | why |
| --- | --- | --- |
| equal ranges, as before | a whole share; a whole share | |
| one range each, and the neighbours close the gap | half a share; half | Not built. The nearest neighbour always moves by half a share, and sets the time |
| many small ranges for each worker, stored in the checkpoint | 1/39; a quarter | Not built. Ranges never join again, so all workers' files in the ledger would overlap for ever, and each epoch's rows would need a merge by key |
| **a home for each worker of the plan, in eight cells that others borrow** | an eighth; a quarter | Chosen |

While all workers are there, each has one range, as before. Nothing about owners is stored: a worker saves each of its ranges as if it were another worker's, so checkpoints keep their format.
Only the order to deploy says more, and that waits for cluster version 3. A rescale changes the homes, and so still moves most keys. Partitions are dealt as before, since a reader keeps nothing that is worth more than a round trip.

**The cost.** While a worker is away, borrowers have an eighth more keys. Their files in the ledger span both of their ranges, so those epochs count as overlapping: a reader merges them by key, and a lookup may open a file of each borrower.
We measured that only roughly, in one run on a busy computer. With a zone away the ledger took 0.16 cores, and 0.08 before, but the workers too took 1.7 times as much then. A lookup was no slower.

## What a worker keeps

| option | why |
| --- | --- |
| stop at the last barrier of a planned move, and keep everything | Not built. It does nothing for a failure, and would be a second way to recover |
| copy each value before an epoch first changes it | Not built. In billing nearly every reading is such a first change, so all readings would pay for it, and values need not be `Clone` |
| keep the encoded bytes, and decode all again | Not built. It takes memory for ever, and saves the reading but not the decoding or the indexes |
| **keep the decoded pages, and read again only the patches that hold a changed value** | Chosen. It costs nothing until a generation ends, and no memory |

A table already knows which patch has each of its values, and which values have changed since. So no epoch or generation is compared: a value is the checkpoint's if the checkpoint lists the same spans, whose bytes never change.
The program is the process's own, and a restored cluster has new processes. If a later snapshot or a compaction has changed the list, the page keeps its keys and its index, and reads all of its values.
If it has lost a key, it is read whole. Nothing is kept after a panic, beyond the memory budget, or of types that can change without a mutable access.

A worker that returns still has to read its share while all others wait, and it is often the slowest machine. So it could take a large share back two cells at a time. [That lost on separate machines](where-the-time-goes.md#the-third-table), and is deleted. Commit `6b12eaf6` has it, behind `RETURNS_IN_STEPS`.

## What it gains

Ten machines ran as processes on one computer, with five workers of 800,000 meters each, at 1 s. A machine was stopped for 7 s, so each borrower got a quarter of a share, as when a zone of 40 workers goes.
The old and the new build ran at the same moment, and the computer's load was about 100 on 32 cores, so counts are better evidence than times.
There were two pairs of runs, each with two losses and two returns. All bills were right. The last column adds a second barrier after half a period.

| | old | kept pages and cells | and the early barrier |
| --- | --- | --- | --- |
| **a loss:** s from the generation's start until all have restored | 0.64 to 0.81 | 0.38, 0.41 | 0.31, 0.34 |
| until the first commit | 0.98 to 1.25 | 0.95, 1.28 | 0.72, 0.90 |
| until a commit with the usual lag | 3.0 to 3.1 | 2.9 | 2.2 |
| worst lag that the coordinator saw, s | 2.6 to 3.0 | 2.6, 3.0 | 1.9, 2.7 |
| worst lag that the client saw, s | 2.5 to 3.3 | 2.8, 3.6 | 2.4, 4.0 |
| MB that a worker read | all: about 40 | 14 | 14 |
| a worker's CPU in the first 3 s, s | 0.73 to 0.95 | 0.65 to 0.82 | 0.54 to 0.74 |
| MB that the first checkpoint wrote | 3 to 20 | 6, 11 | 7, 10 |
| **a return, or each of its steps:** s until all have restored | 0.46 to 0.55 | 0.14 to 0.21 | 0.11 to 0.17 |
| until the first commit | 0.64 to 0.83 | 0.43 to 0.53 | 0.33 to 0.48 |
| worst lag that the coordinator saw, s | 1.5 to 1.8 | 1.3 to 1.8 | 0.7 to 1.0 |
| MB that the others read; the one that returns | all: about 33 | 1 to 2.5; 5 to 11 | 1 to 3; 5 to 11 |

The old build does not log what it reads, so those two figures are worked out from a cell's size. Without steps, in an unpaired run, the worker that returned read 18 and 23 MB, and all had restored after 0.3 s. Memory stayed at about 213 MiB for a worker.

**The client saw no gain through a loss.** Its producers were short of CPU, and were 2.5 s behind before the loss that gave 4.0 s. But the restore was also only a quarter of that lag here: 0.8 s go to the verdict, and up to 1 s of input was uncommitted before.
Kept pages alone did not lower the worst lag either, since it peaked again at the second commit. About half of the 14 MB are the worker's own changed values, which a cache of their patches would spare.

## What failed

- **A kept page had another worker's keys.** We checked that the old page's last address lay in the page that the directory gave for its first. But for an address below all of its own, the directory gives the nearest page.
  Two workers then released the same held usage, and a bill was wrong. One of 60 seeds of `changes` found it before the change was merged. The model test had compared values but not owners. It now does, and the bug is planted there.
- **We expected an earlier first barrier to help.** On paper it gains a quarter of an interval only if workers catch up at three times their usual rate, so we left it.

## Where it meets other features

The story `moves` strikes workers and coordinators at each step of a checkpoint, and all other stories now run with kept state. Views in SQL and event time have a test each in which keys are always borrowed.

| it meets | what happens |
| --- | --- |
| a name that is used again | Pages are found by their state's name, but count only by their spans |
| a backup, a restore or a copy | Checkpoints are as before. What is kept holds no extent, and dies with its process |
| compaction of state | A patch that has moved has another span, so it is read again |
| a rescale or an upgrade of the job | After a rescale, pages that stay are kept. An upgrade starts new processes |
| a rolling upgrade | Below version 3 shares are equal ranges, and pages are kept where those allow it |
| a slow bucket or store | Pages that have not changed need no read. After 2 s the worker starts anyway, and reads the rest as records need them |
| a second job, or few rights | Nothing is shared between jobs |
| a crash at each step | A generation that ends early passes on what it was given. A new coordinator gives each worker its whole home |

## Not done

Archives start each generation with empty caches, and exchanges with empty dictionaries, which take about 4% of the workers' time in the seconds after a failure. A slow machine still keeps all of its share or none.
