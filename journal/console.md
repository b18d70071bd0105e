# The console: naming the slow worker, and lag that cannot lie

Somebody who is paged has a minute. So the page leads with one sentence, from a pure function of one `Overview`.
All figures here are single runs of five machines on one busy computer, with the `skew` workload and 5 s checkpoints.

## Who is slow

One slow worker makes every barrier late, so alignment times name its victims. We expected backpressure to point at it,
as it does in Flink. **It hardly showed.** Workers are 1 to 5% busy at these loads, and windows are wide. A worker frozen
99% of the time made output 20 s late, and the others were held back for 0 to 8% of the time. Its delay was in saving
snapshots, and in the log behind it.

Busy time failed too, for a worker frozen 0.8 s in every 0.9: it read **0% busy**, because it was nearly always frozen
while idle. What worked was the time that a heartbeat takes, which the coordinator gets for nothing by sending its clock
with each ping. We take the sixth slowest of the last 24, and compare it with the other workers' median.

| how one worker, or disk, was slowed | it, and the others | named after |
| --- | --- | --- |
| `SIGSTOP` for 0.8 s in every 0.9 | 569 ms, under 1 ms | 3 s |
| `SIGSTOP` for 95 ms in every 96 | 150 ms, under 1 ms | 3 s |
| `nice 19`, on a core with a busy loop | 43 ms, under 1 ms | 9 s |
| 150 ms each way on the connections to it | 303 ms, under 1 ms | 3 s |
| 1 s more for each write on its machine | 1 s, 1 ms | 5 s |

Two first rules were wrong.

- We accused only from 150 ms, so that a hard-working or distant worker would be left alone. A worker frozen for 95 ms in
  every 97 answered in 72 ms, and was missed. Starvation makes answers *uneven* and distance does not, so 30 ms above its
  own quickest answer now counts too.
- A frozen worker that happened to own a hot key was once called overloaded by that key. It was 32 times as busy as the
  others, on about 1.3 times the records. A key is now blamed only if the records come near to explaining the time.

Workers have no disks, and a slow store holds up whoever writes to it. So each machine times a write of its own.

## Lag

| option | why not |
| --- | --- |
| the time since the last commit | a job can commit punctually and be an hour behind |
| the workers' backlog, over their rate | a worker that is held back stops fetching, and so does not see the log grow |
| records' timestamps | they are the producer's word, and replayed history looks like lag |
| **ask the sources where they end, twice an interval** | chosen. The first uncommitted offset lies between two answers |

Asking once an interval would be cheaper, but a burst just before a barrier would then look a whole interval old, and
break the promise falsely. We reasoned that, and did not try it.

The coordinator writes the result to the catalog after each commit, with its recoveries when they change. So both survive
it, and lag grows on while there is none. A coordinator that dies within a second of a commit leaves the figure one
interval too high until its successor commits.

## Rejects

A job could name its table of rejects, and the console run `GROUP BY` on it. That scans a table that only grows, on every
look, and does not work with an outside sink. Counters in memory are cheap, but count replayed records twice. So
`count_by` puts each epoch's counts into the checkpoint. The browser test kills the coordinator, and then finds the counts
equal to the table's.

## Cost

Records are counted by the batch. The counts ride on one heartbeat in four, and the coordinator only stores them until
somebody asks. Besides that there is one command for each checkpoint, and two rounds of `ListOffsets` in an interval.
We could not measure this: in one pair of runs of `weir bench --meters 2000000 --seconds 50`, on a computer with three
times more work than cores, workers took 18% more CPU than before, but so did the stores, which it does not touch.

An overview is 14 KB for five machines. For 125 machines and 1,000 workers we estimate 400 KB, from 340 bytes a worker;
we looked at the page with made-up data of that size, but have not run it on such a cluster.

## The page

Plain modules in the binary, with no library: the graph's layout is 75 lines. Text only ever becomes text nodes. SQL values
stay the ledger's text, since JSON's readers round above 2^53. The browser test takes about 30 s, so it is one test on one cluster.
