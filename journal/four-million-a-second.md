# Four million readings a second on one computer

The aim: 40 million meters, eight producers and checkpoints every second, with a lag of at most 2 s at p99 over 60 s, and of at most 10 s through a lost machine.
**The rate and the second aim are met. The first is missed, because of the one disk that all five machines share.**

    weir up --dir D --interval 1s --workers 15 --partitions 40 --worker-memory-mib 4096
    weir measure --dir D --meters 40000000 --producers 8 --seconds 60 --warmup 12

All are single runs on quiet computers of 32 cores, with no jitter. "Before" is `b0c48b5f`. "After" is a merge, made only for timing, that also has patterns in the broker, more patient merges, a shorter restore,
and "Store the ledger's columns as multiples of one another" with the workers' other savings. So the share of each is not known.

| run | build | workers | lag: p50, p99, s | worst, with the warm-up | written a reading, B |
| --- | --- | --- | --- | --- | --- |
| 30 s | before | 20 | 0.74, 2.2 | 5.2 | 187 |
| 60 s | after | 15 | 0.89, **2.2** | 4.2 | 123 |
| 72 s, in which every meter's interval closes | before | 10 | 1.4, 14.5 | 15.4 | 146 |
| 76 s, likewise | after | 15 | 1.5, 9.2 | 10.2 | 133 |
| the same, with the folders in memory, and so nothing durable | after | 15 | 0.87, 1.9 | 2.6 | |
| the coordinator's machine is destroyed | before; after | 15 | | 8.6; 5.8 | |
| it is frozen | before | 15 | | 7.9 | |
| that of the voters' leader is frozen; that of a leading broker | after | 15 | | 6.0; 6.6 | |

The cluster took 7 to 9 cores and 13 to 19 GB. `weir verify` passed on the run of 60 s (280 million records, in 118 s) and on the first with a destroyed machine. The others were not verified.

## Where the lag comes from

**The disk has two speeds.** `dd` got 1.7 to 2.6 GB/s for 12 GB, and then 576 MB/s. In the runs a write mostly took 1 to 2 ms, and lag was then at most 1.6 s.
For up to 24 s at a time it took 12 to 46 ms, at 400 to 580 MB/s, and lag rose in each such stretch. The job needs about 350 MB/s, 500 during a merge, and more while intervals close.

**Early barriers fed the merges.** A job that is short of time takes twice the checkpoints. A merge of the whole table then needed 40 runs, and would wait for only 24, so partial merges copied rows and dropped none.
We let it wait for 48 (but see the last section). In the policy's model that cuts the rows rewritten for each one written from 0.95 to 0.5. A reader may then open 41 runs, not 25.

## The other aims

| | `b3f16ceb` | now |
| --- | --- | --- |
| one quiet producer's median wait, ms (15 s, twice) | 43, 47 | 4, 4 |
| 10,000 producers: records acknowledged a second, of 400,000 | | 400,898, with none refused. Waits of 1.2 s at the median and 2.0 at p99, as two brokers each used a whole core |
| Kelvane's load at 250 ms: lag at p99, s | | 0.37 |
| at 100 ms | | 0.25, 0.24 |

**Our first run of 10,000 producers lost four fifths of its connections.** They had connected and said nothing for seconds, and a port keeps only 2,048 silent callers. Real clients ask for the versions at once, and so did ours in the run above.

**An interval of 100 ms stays allowed.** The figures above count from when a record was due, with the producer's linger of 50 ms and a reader that looks every 100 ms. The promise counts from the acknowledgement.
By the coordinator's clock, an epoch's worst lag was 80 ms at the median. But it passed 200 ms in 11 of 535 epochs, the warm-up included, and reached 311.

## Waiting for 48 runs was taken out again

"Wait for up to 48 runs if a merge can then take the whole table" also let a table that grows for a month reach 49 runs, where its test allows 32, and every read opens them all.
The limit is 24 again. The figures above that include that change are therefore of other code. Being so patient only with tables whose rows are replaced would keep both gains, and was not tried.

## On the code of 0.2.0

One run of `83489dfc` on a quiet computer took 7.84 cores. After the warm-up, lag was 0.89 s at the median, 1.90 at p99 and 2.18 at worst. With the warm-up it reached 5.48 s. `weir verify` passed.

    weir up --dir D --interval 1s --workers 15 --partitions 40 --worker-memory-mib 4096
    weir measure --dir D --meters 40000000 --seconds 60 --warmup 12 --producers 8 --seed 9520 --patience 40s
