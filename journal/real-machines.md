# The first runs on many machines

All were on 45 virtual machines of 2 cores and 8 GB, called five zones, with clients on 8-core machines beside them. Their
network goes through tunnels, which took about as much CPU as Weir did. Ten machines had a broker and ten a ledger node, and
voters shared theirs with workers. **Each figure is from one run.**

## Kelvane's size gave no trouble

120 workers, 64 partitions, 4 million meters, 400,000 readings a second, and 30 days of history. All 45 machines imported it
together, which took about 80 s. Commit `e778327`. Without a fault, an epoch was visible 0.15 to 0.54 s after its barrier.

Then, under that load, in turn, each after the cluster was whole or had had 45 s:

| | longest time between commits, s (10 is usual) |
| --- | --- |
| a machine of workers is destroyed | 12.3 |
| the coordinator's machine | 12.4 |
| that of the voters' leader | 11.0 |
| a zone is cut off for 100 s | 11.2 |
| a leading broker's machine is paused for two minutes | 10.7 |
| every process is killed, and started 3 s later | under 10.6 |

`weir verify` then passed on all 293 million records, in 99 s. This was a rehearsal: the faults fell where they fell in the
interval, and we recorded commits but not lag.

**We had feared the wrong thing.** We expected restores and cold reads across the network to make recovery slow. A new
generation was running within 1.6 s each time, since it reads only hot tables, 1 to 2 MB for each worker.

**What it did show is that copies never moved back.** Repair emptied the zone that was cut off, and the paused machine. Afterwards 32
machines held 19 GB each, the three replacements 5 to 6 GB, and the other ten about 1 GB. Only new extents went to them, so the
next loss would find less room than the first did. They now [fill up again](balance.md), which has not run on these machines.

A second run, of `e4051df` and with lag recorded, is in [figures-before-0.1.0.md](figures-before-0.1.0.md). It showed what the changes of
[scale.md](scale.md) cost at 120 workers. After a silent machine, a restart took about 2.6 s and not 1.5, and the next checkpoint 2.2
to 4.3 s, which we put down to the roll call and the longer patience with stores. Two checkpoints also took 2.3 and 2.6 s about 100 s
into the pause, with no new fault. We do not know why.

## At 1,000 workers, the windows shut

Barriers alone took 0.3 to 0.4 s. But with 20 million meters and 2 million readings a second, the job fell behind for good, on
machines that were half idle. Workers used 0.3 to 0.6 cores a machine, and the tunnels as much again, which said that messages
were small. Its backlog passed 200 million records.

A [window](alignment.md) is what its receiver drains in 400 ms, shared among its channels. On a grid of 1,000 that is 200 ms for
each hop and 32 channels a lane, and a sender fills a parcel for each of 999 others. Time spent waiting for another lane's credit counts as
backlog. And an alignment of over 0.8 s trims every window, down to a tenth, while at this size it takes 1 s whatever the queues. So
small windows slow the job, and a slow job gets small windows. That was our reading of the code, since we did not record the windows
on those machines. The model below bears out the trimming, and adds a cause that we had missed.

| | keeps up | cores of Weir | barrier to visible epoch, s | worst lag, s |
| --- | --- | --- | --- | --- |
| 400 ms | no | not counted | 1.8 to 3.5 | |
| 400 ms, and news of saturation (`4744b79`) | no | 19 to 23 | 1.9 to 3.8 | 66 after 80 s |
| the same with `queue_time = "4s"` | yes | 6.1 | 1.3 to 2.2 | 12.4 |
| **3 ms for each worker, so 3 s, without that news** | **yes** | **5.7** | **1.0 to 2.2** | **12.5** |

`weir verify` passed on the last run's 260 million records. The others were not verified.

The design that lost had each worker note whether it was busy for most of the time, and credits carry that news upstream. With
nobody saturated ahead, a window could grow to 16 KB a channel whatever it drained. It would have kept barriers quick behind a slow
task at any size. But to stop windows growing before a slow task is noticed, 150 ms of work in a second had to count as saturation. We
suspect that among 1,000 workers on 90 cores somebody always had that. It was taken out in `ad5449e`.

So the bound now grows with the workers, from 400 ms at 133 or fewer. The engine works it out for each generation.

**The same collapse in the simulator.** Two models of the exchange alone had kept their windows open, or did not finish. The
whole engine kept them open too, when we charged up to 0.6 ms for each message or added 100 ms to each link. Work takes no time
there, so the last stage never has a backlog, and we take it that this frees every lane before it. What was missing is that a
worker waits for a core (`Machine::set_yield_time`). A record that lies in its queue meanwhile counts as backlog, so an idle
receiver measures itself as slow. We chose a wait of 15 ms because it shows the collapse. The real wait was not measured.

Each row is the third epoch of one simulated run, with 100 records of 1 KB a second for each worker. A message costs its machine of
eight workers 0.5 ms, or 0.3 ms at 1,000. Windows and trims are medians, of the first stage's first hop. Trimming was switched off by hand.

| workers | bound | | trim | a channel's window, KB | mean message, KB | share of the input read |
| --- | --- | --- | --- | --- | --- | --- |
| 256 | 400 ms | no wait for a core | 0.64 | 98 | 10.4 | all |
| 256 | 400 ms | | 0.28 | 1.2 | 0.6 | 26% |
| 256 | 400 ms | no trimming | 1 | 8.4 | 2.2 | all |
| 256 | **768 ms** | | 1 | 17 | 3.8 | all |
| 1,000 | 400 ms | | 0.23 | 0.3 | 0.4 | 26% |
| 1,000 | 400 ms | no trimming | 1 | 1.1 | 0.5 | 35% |
| 1,000 | **3 s** | | 1 | 34 | 3.9 | 98% |

At 256 workers it is the spiral that we had guessed. Over five epochs the trim fell from 0.76 to 0.16, and the window from 7.2 to
0.5 KB, while alignment stayed above 1.1 s: trimming cannot shorten an alignment that is spent on messages. At 1,000, trimming
only deepens the fall, and 400 ms is too little without it. Neither is cured at the root. The longer bound keeps away from both,
and at 256 workers it still kept up with twice the wait.

The tests are the second and fourth rows, in `crates/testing/tests/scale/windows.rs`:
`the_bound_of_a_small_job_shuts_the_windows_of_a_large_one` and `a_large_job_keeps_up_with_the_bound_that_it_gets_by_default`.
The latter fails if the engine goes back to 400 ms.

**The price** is that a slow task holds a barrier longer. We measured that on one computer, with the 65 real workers of
[the alignment benchmark](alignment.md) and the bounds of larger jobs. One worker becomes ten times slower, and the job cannot
keep up. These are single runs, at load averages of 20 to 90. It was not measured with 1,000 workers.

    scripts/alignment-benchmark --cases slow-receiver --designs combined --grid --duration 150s --verbose --queue-time 3s

| bound | as for | barrier to visible in the first three checkpoints after the slowdown, s | in the later ones, s |
| --- | --- | --- | --- |
| 400 ms | 133 workers or fewer | 5.8, 1.9, 1.2 | 0.8 to 1.1 |
| 1.5 s | 500 | 12.0, 16.1, 4.0 | 1.7 to 2.5 |
| 3 s | 1,000 | 12.7, **32.3**, 13.0 | 2.3 to 5.2 |

We had expected 7.5 times at 3 s, by arithmetic. Once settled it is three to four times. But the windows take several checkpoints
to settle, and meanwhile one took longer than the 20 s of lag that are promised to a job that keeps up.

In the run with the news of saturation, workers also began to lose their sessions after 90 s, and four generations
followed each other. That was before the changes of [scale.md](scale.md), and it did not recur in the two later runs.

## Thirty-five minutes, and ten times the size

The figures are in [figures-before-0.1.0.md](figures-before-0.1.0.md#on-45-machines).

**Memory did not level off in the first long run.** It rose from 9 to 21 GiB, nearly all in the workers, and was still rising by 4 MB a second.
A leak and a cache look alike from outside. So we ran it again with 128 MiB for each worker, not 1,024. The two curves agreed for nine
minutes, and then the second bent and stayed at 16 GiB. So it is the cache of cold state, which keeps whatever a late reading has fetched.
The larger cache saved nothing: the stores read 152 and 153 bytes a reading from disk. The second run cost 13% more CPU, but it had other
machines and a later commit, so we cannot say why. The default stays, since a job that does come back to its old state wants the room.

**Ten times the size ran at the first try,** at 4 million readings a second on 125 machines. The simulator's model had said that 1,000 loaded
workers would trample the voters' leader and never commit. The five voters took 0.36 cores, and a checkpoint 1.1 s. We had built
[a relay](scale.md) against that, and took it out. The model charges for every message in turn, where a real process takes many at each waking.
That is our guess at the difference.

**The worst fault was one that we had not planned.** When a zone's partition was healed, the network left a few machines cut off from that zone.
[scale.md](scale.md#a-few-machines-lost-one-zone) has what followed.

After these changes the simulator passed 219,000 new seeds on `d3764f3`, and none failed.

## Sizes that were run

Billing on machines of 2 cores and 8 GB, with the formats of 0.1.0. Add [a quarter](bugs/what-the-fixes-cost.md) to the cores for that release's last fixes.

| meters | readings a second | machines | `--workers` | `--partitions` | Weir's cores, in all | most memory on a machine | 30 days of history, with copies | new bytes an hour, with copies |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 million, with history | 400,000 | 45 | 120 | 64 | 1.3 | 0.5 GB | 600 GB | 280 GB |
| 4 million | 400,000 | 15 | 120 | 64 | 0.8 | 0.7 GB | | 400 GB |
| 10 million | 1 million | 30 | 250 | 128 | 1.9 | 0.8 GB | 1.5 TB † | 970 GB |
| 20 million | 2 million | 60 | 500 | 256 | 4.0 | 0.8 GB | 3 TB † | 2.1 TB |
| 40 million | 4 million | 125 | 1,000 | 512 | 9.2 | 0.8 GB | 6 TB † | 4.2 TB |

† In proportion, not measured. The runs without history lasted three minutes, before much was merged, so their last column is high.
