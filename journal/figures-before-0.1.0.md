# Figures from before 0.1.0

These were measured on code that [cost about a sixth less](bugs/what-the-fixes-cost.md) for each reading than 0.1.0 did. [docs/performance.md](../docs/performance.md) has today's figures, and says what the standard run is.
The runs had no jitter. They are in [runs/](runs), and `scripts/compare --results FILE` prints them as a table.

## Beside Flink and Kafka

Each cell has three runs, on seeds that were never used for tuning, and no run is left out. Within a row the systems took
turns on the same 20 cores of a 32-core virtual machine. Every run checked every bill. The [baseline](baseline.md) is
`2646649`. Ratios are of the medians.

The latest standard runs are of `11efc85`, which has every feature:

| | Flink and Kafka | the baseline | Weir | Weir with 120 workers |
| --- | --- | --- | --- | --- |
| thousand readings per CPU-second | 50; 60; 52 | 405; 448; 436 | **660; 738; 721** | 469; 457; 476 |
| times Flink's, and in the worst round | | 8.5, 7.5 | **14.0, 12.3** | 9.1, 7.6 |
| cores | 8.0; 6.7; 7.8 | 0.99; 0.90; 0.92 | **0.61; 0.54; 0.56** | 0.86; 0.88; 0.84 |
| memory, GB | 18.3; 18.2; 18.2 | 4.2; 4.3; 4.3 | **3.0; 3.1; 3.0** | 7.6; 7.6; 7.6 |
| barrier to visible epoch, p99, s | 5.7; 5.1; 4.9 | 0.69; 0.69; 0.75 | **0.52; 0.55; 0.47** | 0.85; 0.90; 0.83 |
| worst lag, s | 15.9; 15.3; 15.2 | 10.9; 10.8; 10.9 | **10.7; 10.7; 10.7** | 11.0; 11.0; 11.0 |

Small fixes have followed, up to `20331d6`, which was not run beside Flink. Alone, on another and noisier machine, it did **505, 470 and 472**. In
short runs there, in turn with `42fddfb` (whose hot path is the table's), the order was old 835, new 627, old 646, new 525, with every role drifting
alike. Run at the same moment on separate cores, old and new did 588 and 569, then 605 and 586. So most of the drop is the machine's, but
the last fixes may cost 3%. The limits and checks up to `391beb4` [may cost another 2 to 4%](cost-of-mending.md): 679, 694 and 677 against 711, 658 and 708.

The other cases were last measured on `c7eea5f`, before the console, security and live changes. The ratio above is higher only because
Flink was slower that time. Against the baseline, Weir was 1.59 times as good then, and is 1.65 times now.

| | our aim | Flink and Kafka | the baseline | Weir | |
| --- | --- | --- | --- | --- | --- |
| thousand readings per CPU-second | 10 times | 58; 58; 54 | 460; 415; 471 | **707; 730; 761** | 12.6 times |
| with 120 workers | 4 times | as above | † | **497; 515; 478** | 8.6 times |
| with 1 s checkpoints | 10 times | 34; 36; 44 | † | **625; 590; 508** | 16 times |
| its worst lag, s | under 2 | 6.7; 5.4; 5.6 | † | **1.4; 1.6; 1.5** | |
| memory, GB | a fifth | 20.8; 20.5; 20.7 | 4.2; 4.3; 4.3 | **3.0; 3.0; 3.0** | a seventh |
| barrier to visible epoch, p99, s | under 1 | 4.3; 5.1; 4.9 | 0.71; 0.70; 0.69 | **0.47; 0.47; 0.47** | |
| a backlog, thousand per CPU-second | 5 times | 213; 214; 191 | 730; 771; 753 | **1,455; 1,525; 1,393** | 6.8 times |
| a backlog, million a second | twice | 4.1; 4.4; 3.8 | 11.3; 9.7; 11.8 | **17.6; 24.9; 14.7** | 4.3 times |
| worst lag through a loss, s | under 20 | 31.0; 26.2; 24.0 | † | **13.6; 13.3; 13.1** | |

† Measured beside Weir on smaller machines, below.

- All intervals and a month close inside the measured time. It has 12 checkpoints, so their p99 is the worst.
- Memory is the highest sum of resident sizes, which counts the binary's pages once for each process. With 120 workers it
  is 7.5 GB. An idle worker takes 18 MB.
- The backlog is 160 million readings, on 16 workers, as the peer has 16 slots. Our time includes restarting the job and
  the last commit, and theirs does not. The peer did 282,000 and 5.7 million a second [on another machine](../checks/flink/README.md);
  against that, our worst run is 4.9 times per CPU-second. Weir takes 4.2 to 4.5 GB meanwhile, and its slowest checkpoints
  took 2.1, 1.0 and 4.0 s.
- In the last row the peer loses one process and has a spare. Weir loses the coordinator's whole machine and its disk,
  during a checkpoint. Tests ran on the computer's other 12 cores during that row only.

## Other traffic, and more losses

On 8-core virtual machines, the baseline and Weir in turn. Each seed had its own machine, so compare runs place by place.

| | thousand readings per CPU-second: the baseline | Weir | worst lag, s: the baseline | Weir |
| --- | --- | --- | --- | --- |
| the standard run | 433; 354; 403 | 926; 693; 720 | 10.9; 11.0; 11.0 | 10.5; 10.5; 10.6 |
| `skew` | 595; 517; 607 | 1,108; 960; 1,094 | 10.8; 10.9; 10.8 | 10.5; 10.6; 10.5 |
| `backfill` | 392; 310; 362 | 586; 564; 679 | 11.0; 11.2; 11.0 | 10.6; 10.7; 10.6 |
| ten look-ups a second, and a reader of all changes | 229; 309; 330 | 465; 593; 552 | 11.4; 11.1; 10.9 | 10.7; 10.7; 10.6 |
| 1 s checkpoints | 261; 328; 349 | 413; 524; 594 | 1.7; 1.6; 1.6 | 1.6; 1.4; 1.4 |
| 120 workers | 205; 268; 279 | 374; 527; 538 | 14.9; 12.9; 13.4 | 12.4; 11.2; 11.6 |

The first three rows shared machines. So `backfill` costs 1.1 to 1.6 times the standard run for each reading, and `skew` less
than it. A look-up took 12 to 18 ms at p99. A checkpoint kept a worker from the job for at most 15 ms in the standard run, 24 ms
in `backfill`, and 62 ms with 1 s checkpoints. With 120 workers on 8 cores, the slowest checkpoint took 1.1 to 2.2 s.

A lost machine never returns in these runs. One that freezes is worse than one that dies, since nobody is told.

| worst lag, s, when the machine of | | the baseline | Weir |
| --- | --- | --- | --- |
| the coordinator dies and loses its disk | during a checkpoint | 14.2; 15.0; 14.8 | 13.0; 14.6; 13.1 |
| the coordinator freezes | during a checkpoint | 14.9; 14.6; 15.6 | 14.9; 14.1; 14.6 |
| a leading broker freezes | during a checkpoint | it cannot aim at one | 15.1; 14.3; 15.3 |
| the voters' leader freezes | during a checkpoint | 18.2; 18.3; 17.3 | 14.5; 14.7; **15.6** |
| | halfway through an epoch | 16.8; 15.7; 13.9 | 10.7; 10.9; 10.8 |
| | a second after a commit | 17.6; 16.7; 16.2 | 13.8; 10.7; 10.7 |
| the coordinator dies and loses its disk | with 1 s checkpoints | 6.6; 6.8; 3.2 | 3.1; 2.3; 2.0 |
| a leading broker freezes | with 1 s checkpoints | it cannot aim at one | 4.7; 4.7; **5.0** |
| the voters' leader freezes | with 1 s checkpoints | 7.3; 7.5; 7.2 | 3.8; **5.0**; 4.1 |

The aims were 20 s and 8 s. They need a machine with room to spare: one trial of an earlier build on a busy computer, where
a checkpoint took 3 s before any fault, had 22.5 s. This is the worst run of the table:

![Lag rises to 15.6 s, and is back to normal two epochs later](plots/lag-through-a-failure.svg)

With up to 13 GB of history, checkpoints take as long as with none ([state-size.md](state-size.md)). Under skew or
behind a slow task, with 64 inputs a task, an epoch is visible within 2.5 s of its barrier at the 99th percentile, where fixed
buffers take minutes ([alignment.md](alignment.md)).

## On 45 machines

This section and the next are **single runs** on virtual machines of 2 cores and 8 GB in five zones, with `weir measure`
([measuring.md](../docs/measuring.md)). Their processors differ by up to a factor of two, and their network goes through tunnels.

Kelvane's size is 120 workers, the standard load, and 30 days of history. That is 199 GB before copies, and takes 80 s to import.

**35 minutes without a fault,** in which all intervals close three times:

| | our aim | `--worker-memory-mib 128` (`39ccfd5`) | `1024`, the default (`3c96076`) |
| --- | --- | --- | --- |
| worst lag, s | 20 | **11.4** | 12.3 |
| barrier to visible epoch: median, p99 and worst, s | p99 under 2 | 0.39, **0.76**, 1.08 | 0.39, 0.88, 2.11 |
| cores, and thousand readings per CPU-second | | 1.28, 313 | 1.13, 355 |
| memory after 5, 20 and 35 minutes, GiB | levels off | 12.7, 15.7, 16.2 | 12.6, 17.8, 21.3 |
| records that `weir verify` passed | all | 846 million | 846 million |

Memory grows while the workers' caches fill with the history that late readings fetch. With 128 MiB they are full after ten minutes,
and the last ten added under 2%. With the default they were still filling at the end. Compaction keeps up: a worker has 2 to 10
runs, once started. The new data that lies unmerged on top of the imported history grew to 0.34 GB, or 0.17% of it, which is too little to be
worth merging yet. The reports are in [runs/many-machines.jsonl](runs/many-machines.jsonl).

![Memory levels off](plots/memory-at-full-size.svg)
![Compaction keeps up](plots/compaction-at-full-size.svg)

**Six faults,** in a third run (`e4051df`). They fell wherever they did in the interval, not at its worst moment.

| at second | | worst lag, s | copies were whole after, s |
| --- | --- | --- | --- |
| 34 | a machine of workers is destroyed, and later replaced | 10.8 | under 30 |
| 123 | the coordinator's machine | 13.1 | under 30 |
| 212 | that of the voters' leader | 13.9 | under 30 |
| 299 | a zone is cut off for 80 s | 11.3 | about 60 |
| 409 | a machine with a broker is paused for two minutes | 12.7 | about 30 |
| 559 | every process is killed, and started 3 s later | 13.6 | |

![Lag stays under 14 s](plots/lag-at-full-size.svg)

The longest time between commits was 12.5 s, and `weir verify` passed on all 245 million records. In a fresh run of `backfill` at
this size, with 48 million records, the auditor passed with `--imported` and `--sample 16`, and saw a worst lag of 11.2 s.

**One machine destroyed,** on later code. Each run lasted five minutes, with all of the history and `--worker-memory-mib 128`. After about
100 s the machine that led both the voters and the job was destroyed, and never replaced. `weir verify` passed on all 124 million records of each.

| | `11efc85`, 45 machines | `4bff0ae`, 44 machines |
| --- | --- | --- |
| worst lag, and longest time between commits, s | 12.8, 12.0 | 12.6, 12.1 |
| copies were whole after, s | under 30 | under 30 |
| slowest checkpoint before the loss, and after it, s | 0.7, 2.6 | 0.7, 2.4 |
| cores in the minute before the loss, and over the whole run | 2.0, 3.2 | 1.9, 2.5 |

Two things here are not explained. The CPU is well above the 35-minute runs' 1.3 cores. These were only the first minutes, with cold caches, and
hundreds of other cores were busy on the same farm of machines, but no run separates that from a change in Weir. And for as long as the runs lasted,
some checkpoints waited 2 s to align. At that time a worker forgave a silent store after about 90 s, and then tried its remembered copies there again. It now [follows the verdict](../docs/slow-machines.md).

**Slow and silent machines** have [their own table](measuring-slow-machines.md#every-try-at-full-size), from later code. With 10 s checkpoints, the worst lag in nine tries was 14.2 s. With 1 s checkpoints,
a silent machine or zone cost 2.9 to 4.6 s in 15 tries, and a slow machine 1.9 to 7.2 s in 18, and 11.1 s in one more.

## Ten times Kelvane

Load, workers and machines grow together, without history. Each run lasted 180 s, of which the last 150 were measured, and
`weir verify` passed on all of it. The commit is `3c96076`.

| | 1 | 2.5 | 5 | 10 times |
| --- | --- | --- | --- | --- |
| million meters, and million readings a second | 4, 0.4 | 10, 1 | 20, 2 | 40, 4 |
| machines, workers and partitions | 15, 120, 64 | 30, 250, 128 | 60, 500, 256 | 125, 1,000, 512 |
| **thousand readings per CPU-second** | **488** | **539** | **507** | **434** |
| cores | 0.82 | 1.86 | 3.95 | 9.23 |
| of which voters, and coordinators | 0.06, 0.01 | 0.09, 0.02 | 0.14, 0.02 | 0.36, 0.02 |
| memory, GiB | 8.5 | 18.3 | 35.6 | 69.9 |
| sockets for each worker | 38 | 47 | 63 | 80 |
| barrier to visible epoch: median and worst of 15, s | 0.63, 0.85 | 0.89, 1.19 | 1.00, 1.86 | 1.08, 1.49 |
| the same with no load, of 5 (45 machines, `e4051df`) | 0.05, 0.05 | 0.08, 0.31 | 0.14, 0.14 | 0.37, 0.43 |
| worst lag, s | 11.4 | 11.4 | 12.1 | 11.7 |

![Cost and checkpoints from 120 workers to 1,000](plots/growth.svg)

A reading costs 1.12 times as much at ten times the size. Our aim was 1.5, and 3 s for a checkpoint.

**Faults at ten times,** on 122 machines (`d3764f3`). `weir verify` passed on all 1,122 million records.

| at second | | longest time between commits, s | worst lag, s |
| --- | --- | --- | --- |
| 32 | a machine is destroyed | 19 | 21 |
| 77 | a zone is cut off for 60 s | 31 | 33 |
| 137 | it returns, but stays cut off from three machines, and by accident from a fourth | 39 | 44 |
| 187 | with those links still cut, every process is killed, and started 3 s later | 35 | 61 |

![Commits resume within 40 s](plots/lag-at-ten-times.svg)

Our aim was commits within 60 s. An earlier run missed it, with 76 s: [scale.md](scale.md#a-few-machines-lost-one-zone)
says why, and what changed.

### CPU as seen from outside

Our own count is of Weir's processes. The host that runs the virtual machines also counts the guests' kernels, the tunnels and
its own work for them. Its figures are half-minute means, read once in a run.

| | our count, of a machine's two cores | the host's |
| --- | --- | --- |
| Kelvane on 45 machines: mean or median, and busiest | 1.3%, 4% | 5 to 6%, 22% (in the run with six faults) |
| ten times on 125: the same | 3.7%, 12% | 13%, 53% |

The 13% is a median over 176 machines, 45 of them less busy, so it is a little low. **The host sees about four times our count.** In the
run at five times, the guests' own accounts gave Weir 3.9 cores, the tunnels 2.9, the virtual machines' own agent 3.2, and
its kernel threads about 3. A real network should need much less of that, but we have not had one to measure.

### 1.5 TB, on paper

Nobody has run ten times Kelvane *with* its history. The first two columns are measured, and the third is worked out.

| | Kelvane, with history | ten times, without | ten times, with history (estimate) |
| --- | --- | --- | --- |
| history, before and with copies | 199 GB, 598 GB | none | 2.0 TB, 6 TB: 48 GB on each of 125 machines |
| cores | 1.13, against 0.82 without | 9.2 | 12.7, at the same 1.38 times |
| memory | 16 GiB, against 8.5 | 70 GiB | 130 GiB, at the same ratio |
| extents in the catalog | 3,500 at the start | 2,000 at the start | about 35,000 |
| barrier to visible epoch, median | 0.39 s | 1.08 s | about 1.1 s |
| import | 80 s on 45 machines | | 5 minutes on 125 |
| copying a lost machine's files again | 13 GB in under 30 s | | 48 GB in about 40 s, as 124 machines share it |

Thirty days for 40 million meters are 2.0 TB here, so 1.5 TB is three quarters of the last column's bytes. A checkpoint writes only what
changed, and a recovery reads only hot tables, so [neither grows with history](state-size.md). Each worker would have a fifth
more history than Kelvane's do. The least sure figure is [the catalog's](../docs/measuring.md), which has not been
tried on real machines at that size.

## Nexmark

Thousand events per CPU-second over a backlog of 20 million, on four workers or slots, with a checkpoint every second.
Every run's rows equalled DuckDB's. [nexmark.md](../docs/nexmark.md) has the queries, what is counted, and what favours whom.
**Our aim was three times Flink. Counting all processes, q5 just reaches it and q8 misses it.**

| | Weir, all processes | Flink and Kafka | | Weir, engine only | Flink only | |
| --- | --- | --- | --- | --- | --- | --- |
| q1 | 1,079 | | | 2,012 | | |
| q3 | 1,214 | | | 2,252 | | |
| q4 | 883 | | | 1,401 | | |
| q5 | 1,067; 1,124; 1,206 | 352; 346; 401 | **3.2 times** | 1,871; 1,976; 2,012 | 419; 402; 457 | 4.7 times |
| q7 | 1,312 | | | 2,370 | | |
| q8 | 1,198; 1,332; 1,320 | 520; 496; 490 | **2.7 times** | 2,281; 2,424; 2,370 | 599; 605; 577 | 4.0 times |
| q11 | 1,143 | | | 2,047 | | |

- The seeds are 103 to 105, none used for tuning, and ratios are of the medians. The systems took turns on the same 12 cores
  of a 32-core virtual machine. **It was busy with other work, on those cores too**: the load average was 30 to 64. Like
  runs differ by up to 16%, which is more than q5's margin.
- Two earlier rounds, before one change to the JSON reader, gave 2.8 and 3.5 times for q5, and 2.8 and 3.3 for q8.
- With a checkpoint every 10 s, in one round at a load of 6 to 7, q5 did 1,566 against 464 (3.4 times), and
  q8 did 1,567 against 601 (2.6 times). Weir made one checkpoint in each, and Flink two.
- q8 misses because of the log. Serving the backlog takes 44 to 47% of Weir's CPU, about 340 ns an event. The bytes go from
  the disk through a store and a broker, where Kafka sends them from the page cache. That costs about the same as Kafka's
  brokers do, so it dilutes the engine's lead. See [the journal](nexmark.md).

`scripts/nexmark --results journal/runs/nexmark.jsonl` prints all runs.

## What TLS costs

**About 11% more CPU.** This is the standard run, open and [secured](../docs/security.md) (`weir bench --secure`), so with TLS between all
processes and to the clients. Each pair ran in turn on one 8-core virtual machine, and half of the pairs began with the secured run.

| seed | 9701 | 9702 | 9703 | 9704 | 9705 | 9706 |
| --- | --- | --- | --- | --- | --- | --- |
| open, thousand readings per CPU-second | 743 | 858 | 744 | 749 | 675 | 637 |
| secured | 686 | 588 | 684 | 656 | 592 | 591 |
| more CPU for a reading | 8% | **46%** | 9% | 14% | 14% | 8% |

We do not know why one pair is so far out. The open runs alone differ by a third. Memory is up by at most 60 MiB, and the worst lag
is 10.7 s either way. The commit is `582fb42`, and the runs are in [runs/tls.jsonl](runs/tls.jsonl). No secured cluster has been
run at Kelvane's size.

## Changes under load

`scripts/audit kelvane 8 changes` goes from 8 workers to 20 and then 5, drains the coordinator's machine, restarts every machine, and
upgrades the job. With 400,000 meters and no history (`ad45490`, one run) the auditor passed with its default limits, and saw a worst
lag of 10.3 s. The rolling restart took 8 s, and each other change about a second or less.

## Where the CPU goes

The median standard run takes 0.55 cores, or 1,370 ns a reading. It writes 290 bytes a reading to disk, and sends 408 over
the network, its clients' included.

| | ns a reading | MiB | most of it is |
| --- | --- | --- | --- |
| workers | 805 | 1,999 | the kernel 16%; then JSON, the tariff join, routing, the sink and fetching state, about 10% each |
| stores | 228 | 218 | receiving, writing, and waking up |
| brokers | 178 | 251 | sending three copies, and checking each batch |
| voters | 108 | 71 | waking up, about 100 µs each time |
| ledger nodes | 48 | 184 | merges |
| coordinators and supervisors | 8 | 116 | |

The last column comes from profiles of other runs: see [backlog.md](backlog.md) and
[cost-of-output.md](cost-of-output.md). The journal has [each bottleneck in turn](README.md).
