# Measuring a cluster that is somewhere else

`weir bench` reads `/proc` and keeps every acknowledged batch until the end. Neither works on real machines for an hour.
`weir measure` shares its workloads, its reader, its rule for lag and its sums. Three things had to change.

**Lag is counted as the run goes.** A producer sends each partition a batch every 50 ms. With 8 producers and 120
partitions that is up to 69 million batches an hour, or about 4 GB (an estimate). So a batch is folded into a histogram of
milliseconds once an epoch covers it. All sightings of epochs stay, because a batch whose first answer was lost is
acknowledged long after the epoch that covers it. One of two parts of 400,000 readings a second went from 103 to 113 MB in
80 s (one run). An hour was not run on one computer.

**Overlaps are found with a bit for each offset.** Merged ranges would be tiny for one sender, but the batches of two senders
interleave and never merge. Bits cost 180 MB an hour at 400,000 a second, and nothing for one sender, since full words are
dropped. `weir bench` uses the same check now. An overlap between two parts is not seen here.

**Each machine counts for itself.** Its supervisor runs the meter that `weir bench` uses, when asked. Counts go back to 0
when a machine restarts, and a count that merely falls is a poor sign of that. So each life of a supervisor has a random
number, and the asker adds the lives up. The asker does not use `weir status`, which would ask every machine a second time,
and fetch every session.

## Do the two agree?

`weir measure --no-load` watched a run of `weir bench` at 400,000 readings a second, over the same minute to within a second (one
run, on a busy computer).

| | cores | memory, MiB | checkpoints | the longest, s |
| --- | --- | --- | --- | --- |
| `weir bench` | 0.723 | 2,787 | 6 | 1.257 |
| `weir measure` | 0.721 | 2,802 | 6 | 1.257 |

Two parts sent 100,000 readings a second while a machine was paused for 30 s, and then all were killed for 60 s. They reported
worst lags of 72.6 and 72.7 s, and `weir verify` passed.

## What was wrong at first

The series chose a point's checkpoints by the epoch that the reader had seen. While a machine was paused, a sample waited 3 s
for it, the reader moved on meanwhile, and a checkpoint fell between two points. Now a point has those that no earlier one had.

## A restart that the kernel does not see

Across a rolling restart, `weir measure` reported 219 cores on a cluster that had 90. A supervisor restarts with `exec`. So it begins a new life, whose counts
should start at 0, in a process for which the kernel still counts all the CPU time and disk traffic of the children that it has reaped. The gauge now notes what
its process has inherited, and takes that off. The metrics come from the same gauge.
