# What durability costs, and what a lost leader costs

## How it was measured

`weir bench --seconds 55 --warmup 15`: 400,000 readings a second, five machines on one otherwise idle 8-core virtual
machine (AMD EPYC, ext4). Every run with a job verified every epoch. Each row is one run, some of them under `perf`, and
seed 1 unless it says otherwise. Runs of the same build differ by 10 to 20% in a role's cost. The
workers were being tuned at the same time, so totals of later builds include gains that are not described here.

## Losing the voters' leader stalled the log for 4 to 6 s

The broker on the lost machine keeps its partitions until the new leader marks it down. The election takes about a
second, and then every session was given 3 s to find the new leader. They needed that long: a client tried one voter at a
time, and a silent one held it for 1 s, and the next time for 2 s.

Now a request that has waited 400 ms asks all the other voters at once who leads. So a new leader gives sessions 1 s.

With `--interval 1s --seconds 28 --fault-at 18s`, in seconds:

| fault | build | longest acknowledgement | longest commit gap | worst lag |
| --- | --- | --- | --- | --- |
| `wipe`, `leader` | baseline | 4.1 | 2.7 | 5.2 |
| | now | 2.5 | 1.9 | 3.1 |
| `pause`, `leader` | baseline | 6.3 | 6.0 | 7.3 |
| | now | 3.3 | 3.1 | 4.2 |
| `pause`, `broker` | now | 3.2 | 4.2 | 4.5 |

The 3.2 s that remain for a silent machine are the producer's own `request.timeout.ms`. These are Weir's own clients on
loopback, where even a paused machine accepts connections. They do not show what a Java client does when packets vanish.

## The costs, in turn

Cores, with checkpoints every 10 s:

| build, in the order run | log | store | meta | the three | p99 and longest acknowledgement, ms |
| --- | --- | --- | --- | --- | --- |
| baseline | 0.104 | 0.117 | 0.056 | 0.277 | 186, 222 |
| baseline | 0.104 | 0.112 | 0.057 | 0.273 | 184, 214 |
| one leading broker (not kept) | 0.062 | 0.073 | 0.045 | 0.180 | 189, 257 |
| two, and stores keep their memory | 0.069 | 0.063 | 0.046 | 0.178 | 190, 234 |
| baseline | 0.091 | 0.103 | 0.058 | 0.252 | 190, 259 |
| two, and stores keep their memory, seed 77 | 0.080 | 0.068 | 0.056 | 0.204 | 222, 437 |

The whole cluster took 0.50 and 0.56 cores in the two runs of the last build, against 0.80 to 0.86. With `--interval 1s`:

| build, in the order run | log | store | meta | ledger | whole cluster | bytes written a reading |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 0.095 | 0.168 | 0.067 | 0.098 | 0.94 | 373 |
| baseline | 0.105 | 0.184 | 0.074 | 0.101 | 1.01 | 376 |
| one leading broker | 0.060 | 0.133 | 0.057 | 0.105 | 0.85 | 371 |
| and later merges | 0.071 | 0.115 | 0.058 | 0.066 | 0.67 | 319 |
| two brokers, and stores keep their memory | 0.070 | 0.085 | 0.054 | 0.058 | 0.59 | 324 |

### 1. Five brokers each flushed a fifth of a light load

That is 120 synced appends a second, and a flush costs about the same at any size. Any broker may take any write, so
leadership can follow the load: few lead while it is light, and all within about a second of its not being so.

We first built one leader that stayed where a failure had put it. A fault test requires leadership to return after a
partition heals, so we made it return. We then went to two leaders, since a client with one connection has nobody to ask
when that falls silent (reasoned from how Java's client picks a broker, not measured).

The price is that a move delays some acknowledgements. Three of the ten runs of these builds with a job, no fault and
no backlog had a longest of 435 to 437 ms and a p99 of 210 to 222 ms, and their brokers cost more. That looks like a move
during the measurement, perhaps the late end of the spread that the set-up causes. **We did not confirm it.** While a
backlog was being written flat out, with one leader at first, p99 was 0.95 s against the baseline's 0.19 s.

We had hoped to spend the 25 ms that a flush no longer waits for company on a longer beat. But p99 did not fall, probably
because the flushes are larger, so the beat stays at 125 ms.

### 2. The kernel zeroed memory that had just been given back

mimalloc returns memory after a second, and checkpoints need it again. Page faults were 0.10 of the workers' 0.60 cores,
and 0.018 of the stores' 0.075. Cores, and MiB in brackets:

| build and interval | environment | workers | store | log | ledger |
| --- | --- | --- | --- | --- | --- |
| baseline, 10 s | | 0.580 (1,929) | 0.112 (351) | 0.104 (323) | |
| | `MIMALLOC_PURGE_DELAY=30000` | 0.502 (2,131) | 0.114 (398) | 0.103 (441) | |
| one broker, 1 s | | 0.492 (1,432) | 0.133 (290) | 0.060 (361) | 0.105 (710) |
| | `MIMALLOC_PURGE_DELAY=30000` | 0.449 (1,818) | 0.106 (430) | 0.054 (481) | 0.100 (821) |
| | and `MIMALLOC_ALLOW_THP=0` | 0.491 (1,677) | 0.131 (359) | 0.059 (415) | 0.110 (738) |

The supervisor sets the delay for workers and stores, for 250 to 550 MiB. From the first pair of runs we wrongly concluded
that stores gain nothing. Turning huge pages off, which had helped on a busy computer, lost the whole gain here.

### 3. Merges of short epochs copied every row and dropped none

A meter reports every 10 s, so eight epochs of 1 s share almost no keys. A merge now waits for up to 24 runs if it can
then take in the whole table. In a model of the policy that is 0.50 rewrites a row against 1.23, and 11 runs on average
against 6. We expected slower lookups and saw none: with `--interval 1s --lookups 10` they took 6.9 ms at p50 and 18.7 ms
at p99, against 6.7 and 19.6. In so short a run the table is young, so a longer one may show more.

## The log alone

`weir bench --workers 0 --partitions 128 --seconds 40 --warmup 15`, which has no consumers. Disks take 121 bytes a reading.

| build | log | store | meta | all processes | p50 and p99, ms |
| --- | --- | --- | --- | --- | --- |
| one leading broker | 0.058 | 0.037 | 0.047 | 0.146 | 127, 188 |
| baseline | 0.084 | 0.064 | 0.050 | 0.201 | 128, 183 |
| two, and stores keep their memory | 0.061 | 0.032 | 0.046 | 0.142 | 122, 184 |

## What is left

- **Voters, 0.045 to 0.056.** The profile is flat: half is the kernel, and waking other threads is the largest item. We did
  not try fewer ticks or beats, which would slow the noticing of failures.
- **Brokers.** Decompressing and checking every record is now 0.019, the largest part, and stays.
- **Ledger nodes at 1 s.** A third was page faults, which the delay did not cure, perhaps since nodes take turns to merge.
- **A backlog** (`--backlog --seconds 100`) is the workers' cost: they took 4.3 of 5.3 cores, for 6.0 million readings a
  second and 1.13 million per CPU-second. The baseline made 4.2 million and 0.81 million. Stores and brokers took 136 ns a
  reading, against 131. That run had the one-broker build.
