# The baseline, beside Flink

The baseline is commit `2646649`, "baseline: the first version that bills Kelvane from end to end". Later versions are
measured against it.

In the standard run it bills **478,000 readings per CPU-second** (the median of three runs; 436,000 to 483,000). Flink
with Kafka bills 55,400 (54,700 to 60,100) on the same machine. So Weir does 8.6 times as much by the medians, and 7.2
times in the worst pair. It **misses our own aim** of 0.6 cores for the whole cluster: it takes 0.83 to 0.92, of which the
workers take about 62%.

## How it was measured

On 2027-01-04, on a fresh virtual machine that ran nothing else: 32 AMD EPYC cores, 125 GiB of memory, ext4, Linux 6.18.
Its host had other tenants. Both systems, with their clients, were pinned to the same 20 cores. They ran in turn, Flink
first, with no warm-up runs. These six runs are all that were made.

The load is `kelvane` in real time: 4 million meters, 400,000 readings a second, a checkpoint every 10 s, and 150 s of
which the last 120 are measured. Weir had its defaults: five machines on one computer, 5 workers, 16 partitions. So had
the peer: Flink 2.2.1 with RocksDB and 16 slots, three Kafka 4.2.2 brokers, Java 17.0.15, jemalloc.

```sh
git checkout 2646649
sudo apt-get install maven libjemalloc2    # for the peer, which also needs Java 17
cargo build --release
for seed in 9101 9102 9103; do
    taskset -c 0-19 flink/flink-bench --seed $seed
    taskset -c 0-19 target/release/weir bench --seed $seed
done
```

The build took 6 minutes, a run of Flink 214 to 221 s, and a run of Weir 188 to 190 s.

## The six runs

Flink's figures include Kafka unless a row says otherwise, since Weir's include its log.

| | Weir, seed 9101 | 9102 | 9103 | Flink, seed 9101 | 9102 | 9103 |
| --- | --- | --- | --- | --- | --- | --- |
| **readings per CPU-second** | **482,502** | **477,788** | **435,703** | **55,422** | **54,669** | **60,117** |
| in the last 60 s only | | | | 60,767 | 57,142 | 65,028 |
| Weir's workers alone; Flink without Kafka | 781,975 | 770,821 | 708,612 | 65,180 | 62,674 | 69,520 |
| cores | 0.830 | 0.838 | 0.919 | 7.23 | 7.33 | 6.67 |
| peak resident memory, GB | 4.2 | 4.3 | 4.3 | 21.2 | 20.5 | 20.4 |
| lag, median, s | 5.6 | 5.6 | 5.7 | 8.9 | 9.1 | 8.6 |
| lag, 99th percentile, s | 10.5 | 10.5 | 10.6 | 14.3 | 14.7 | 13.7 |
| **lag, worst, s** | **10.8** | **10.7** | **10.8** | **15.3** | **15.8** | **14.6** |
| longest commit gap, s | 10.2 | 10.2 | 10.2 | 11.1 | 12.2 | 11.2 |
| checkpoint, median, s | 0.44 | 0.46 | 0.50 | 3.67 | 3.70 | 3.31 |
| checkpoint, longest, s | 0.61 | 0.57 | 0.63 | 5.10 | 5.56 | 4.46 |
| state written by a checkpoint, MB (Weir's mean, Flink's median) | 166 | 166 | 166 | 420 | 420 | 420 |
| output verified | yes | yes | yes | yes | yes | yes |
| readings in the whole run | 60,067,220 | 60,066,695 | 60,066,308 | 60,067,220 | 60,066,695 | 60,066,308 |
| bills at the end | 6,014,813 | 6,013,310 | 6,017,597 | 6,014,813 | 6,013,310 | 6,017,597 |

Flink counted one failed checkpoint among 18 with seed 9101. All 12 of the measured time completed; we did not look for
the cause. Weir's third run cost about 10% more than the other two, spread over all the busy roles; we do not know why. So a
gain of less than 10% needs more than three runs to show.

### By role

Each cell gives seeds 9101, 9102 and 9103.

| Weir | cores | thousand readings per CPU-second | peak memory, MiB |
| --- | --- | --- | --- |
| worker | 0.512, 0.520, 0.565 | 782, 771, 709 | 2,571, 2,600, 2,651 |
| store | 0.135, 0.136, 0.149 | 2,968, 2,941, 2,694 | 363, 361, 381 |
| log | 0.095, 0.096, 0.105 | 4,230, 4,158, 3,823 | 309, 322, 325 |
| meta | 0.061, 0.059, 0.070 | 6,619, 6,846, 5,687 | 158, 157, 163 |
| ledger | 0.025, 0.025, 0.027 | 16,017, 16,074, 14,925 | 421, 519, 505 |
| coordinator | 0.003, 0.003, 0.003 | 145,613, 145,639, 120,145 | 154, 153, 151 |
| machine | under 0.001 | too little CPU to measure | 128, 128, 128 |

| Flink | cores | peak memory, GB |
| --- | --- | --- |
| TaskManagers | 6.05, 6.29, 5.67 | 17.95, 17.32, 17.27 |
| JobManager | 0.10, 0.10, 0.10 | 0.73, 0.72, 0.71 |
| Kafka brokers | 1.08, 0.94, 0.90 | 2.52, 2.44, 2.41 |

### Weir's other figures

The peer's benchmark does not count bytes on the disk or the network.

| | 9101 | 9102 | 9103 |
| --- | --- | --- | --- |
| bytes a reading written to disk, all copies | 319 | 320 | 316 |
| bytes a reading read from disk | 28 | 28 | 26 |
| bytes a reading over loopback, clients included | 437 | 439 | 435 |
| acknowledgement from when a batch was due, median and worst, ms | 129, 258 | 131, 302 | 133, 311 |
| a checkpoint's alignment, median and worst, ms | 86, 112 | 90, 109 | 92, 119 |
| its pause | 79, 109 | 100, 108 | 102, 111 |
| its upload | 286, 434 | 303, 393 | 334, 469 |
| its decision | 4, 9 | 3, 12 | 4, 10 |
| its commit | 1, 3 | 1, 4 | 1, 9 |

## What the comparison does not show

- This is Flink with RocksDB. With all state on the heap it did 86,000 to 92,000 readings per CPU-second, Kafka included,
  in earlier runs that were not made beside these. Against that, Weir's lead would be about 5 times (an estimate).
- Those earlier runs gave Flink with RocksDB 59,000 to 68,000, somewhat more than here.
- Flink's memory follows what it was granted, and no smaller setting was sought. Its total is the sum of its roles' peaks.
- Weir syncs three copies; Flink and Kafka sync nothing. Neither run has imported history, so state is small.
- [flink/README.md](../checks/flink/README.md) lists the rest of what favours Flink and what handicaps it.

## The audit of the same commit

`scripts/audit WORKLOAD WORKERS [faults]` passed all 21 promises on `kelvane`, `skew` and `backfill`, with 1, 7 and 120
workers, without and with kills: 18 runs, on virtual machines of 8 cores.

| runs | worst lag, s |
| --- | --- |
| without faults | 10.2 to 10.5 |
| with kills, 7 and 120 workers | 11.0 to 14.9 |
| with kills, one worker, whose machine stayed dead for 18 s | 26.9 |

A first attempt, one change earlier, could not start some clusters, because their ports lay in those machines' range for
outgoing connections. That was fixed.

The standard run of this commit also passed the auditor (`SEED=9301 scripts/audit kelvane 5 standard`): 64,150,105
records, a worst lag of 11.5 s, and all 17 promises that `--light` gathers evidence for.
