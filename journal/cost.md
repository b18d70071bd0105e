# What a reading costs in the workers

## The problem

At the [baseline](baseline.md), workers were 0.52 of the cluster's 0.84 cores: 1.3 µs a reading, where one thread
with no I/O needs 0.17. [cost-of-durability.md](cost-of-durability.md) is about the other roles.

All figures here are from one 8-core virtual machine with nothing else on it: `weir bench --seconds 55 --warmup 15`
(4 million meters, five workers, seed 1), with `perf record -a` for 30 s of it. These short runs close no interval and
merge nothing in the ledger, so they flatter; [figures-before-0.1.0.md](figures-before-0.1.0.md) has whole standard runs. Each
line is a single run unless it shows several, and two runs of one binary differed by up to 6%.

| version | workers' cores | all cores | readings per CPU-second | pause for a snapshot |
| --- | --- | --- | --- | --- |
| the baseline | 0.545 | 0.812 | 493,000 | 84 ms |
| changes 1 to 4 | 0.397 | 0.670 | 597,000 | 49 ms |
| and 5 and 6 (and the log's flushes on a common beat) | 0.331, 0.313 | 0.544, 0.511 | 735,000; 782,000 | 12, 10 ms |
| and 7 | 0.307, 0.297 | 0.508, 0.492 | 787,000; 812,000 | 11, 11 ms |

In whole standard runs, all of this and the other roles' gains came to 1.42 times the baseline, for 15% more memory.

Changes 1 to 4 went in together, so the share of each is known only from the profile.

## The bottlenecks, in turn

1. **JSON, about 180 ns.** `serde_json` and the check for UTF-8. `weir::json::object` now first tries a reader for flat
   objects of integers and plain strings, in any order and spacing, which converts eight digits at a time. It can only
   accept: all else, and every mistake, goes to `serde_json` for the verdict. A test compares the two on every one-byte
   and many two-byte corruptions of its samples. Parsing now takes about 70 ns. A record with nesting or escapes pays for
   both readers.
2. **Encoding, about 150 ns** over two exchanges and the snapshot. Postcard writes an integer a byte at a time, with a
   branch for each, and the lengths are unpredictable. Our own format keeps serde's derives and postcard's layout, but an
   integer's first byte gives its length, so it is one store or one load. It costs 480 lines of our own. Postcard still
   carries all metadata. The job lost its `fixint` annotations, and snapshots shrank from 163 to 142 MB.
3. **Cache misses in state, about 215 ns.** Tables were warmed a batch at a time with plain loads, which overlap each
   other but not the work. Now real prefetches run 12 and 24 records ahead of the operator, in the project's only
   `unsafe` on the data path. They take about 85 ns, and are still the largest single cost.
4. **Small things.** The sink keeps its row buffers from one epoch to the next. A list of periods remembers where its last
   look-up ended. The job's crate is compiled as one unit.
5. **Zeroing pages, 0.04 to 0.1 cores.** The allocator gave memory back after a second, and the kernel zeroed it again for
   the next epoch. Workers now keep it for 30 s, which costs about 200 MB over five.
6. **The pause.** The baseline encoded every changed entry at the barrier. Now the barrier only freezes the set of changed
   entries. They are encoded 8,192 at a time between batches, and one that is about to change is encoded first. That adds
   one test of a bit to each write. What is reported as the pause also became stricter: it is the longest that the thread
   was kept from the job by anything in the checkpoint, the sorting of the sink's rows included.
7. **The combiner, 135 ns with the routing after it.** Three quarters of accounts come once in an epoch, and each
   pushed another out of a 330 KB table, which also shuffled their order and so made the next table's accesses random. Now
   a key gets a slot only when it is seen twice running, which takes a look at 6 bytes. That function fell to 64 ns, but
   the whole gained less than that suggests, 3 to 5%.

## Wrong guesses

- That a snapshot would encode an entry in 10 ns. It took 40, and 25 with the new format.
- That parsing would be the largest cost. Zeroing pages was.

## Other workloads, before changes 5 and 7

On a second such machine: `skew` 981,000 readings per CPU-second, `backfill` 518,000, and `kelvane` on 120 workers
385,000, with 10.7 GB of summed resident memory. With 1 s checkpoints (and change 5) it was 551,000, and the worst lag
1.4 s. Catching up on 40 million readings, with five workers, ran at 5.1 million a second and 901,000 per CPU-second.

## What was left

[backlog.md](backlog.md), [memory.md](memory.md) and [cost-of-output.md](cost-of-output.md) go on from here. Together they took
the standard run from 1.42 times the baseline to 1.59 by the medians, and its memory from 4.9 GB to 3.0. By the last profile before them, in ns a reading: prefetching 85, JSON 70, combining and routing 64, looking up the terms 53,
gathering the sink's rows into their order 39, lz4 33, the aggregate 30, decoding 26, encoding the snapshot 25 plus its
serializers. None is over a tenth of the workers' time. The next real gain would be to do less: each bill is now written
twice an epoch, once as state and once as a row.

## Did outside systems and event time slow the billing job?

Not that we can show. Thousand readings per CPU-second, all verified:

| | before | after |
| --- | --- | --- |
| the standard run, in turn, on a quiet computer (`3c96076`, `ab630c8`) | 675, 713, 709 | 703, 714, 717 |
| 80 s, in turn on 12 cores beside the tests (`ab0669c`, then the tests' own build of `515e8ae`) | 848, 808, 678 | 816, 743, 652 |
| 70 s, at the same time on halves of a quiet computer, swapping halves (`ab0669c`, `61a9b9b`) | 667, 654, 618, 672 | 638, 638, 664, 677 |

The first row lacks the later fixes and the JSON reader's wider scan. The second is 4 to 8% worse each time, which is why we made the third.
There the means are 653 and 654, and pairs differ by up to 7% either way. A loss of a few percent could hide in that.

## The price with 1 s checkpoints

Both aims are missed: the priced run costs $1.083 against $1.00, and the run without a bucket $3.38 against $3.20.
[figures-of-earlier-releases.md](figures-of-earlier-releases.md#the-price-with-1-s-checkpoints) has the method, and the figures of a later build. Here are all three runs of each kind, in their order.
A byte between zones for each reading costs $0.02 for a billion.

| bytes between zones for each reading | `36dc65a7`, no bucket | `725318ac`, no bucket | `725318ac`, priced |
| --- | --- | --- | --- |
| producers | 30.4; 30.4; 30.4 | 0 | 0 |
| relays between brokers | 0 | 4.3; 4.3; 4.3 | 4.3; 4.3; 4.3 |
| the log's writes | 29.5; 29.5; 29.5 | 9.6; 9.6; 9.6 | 9.2; 9.2; 9.2 |
| fetches | 6.0; 6.0; 10.6 | 0 | 0 |
| exchanges | 8.3; 8.3; 8.3 | 8.3; 8.3; 8.3 | 8.3; 8.2; 8.3 |
| the workers' writes to stores | 45.7; 45.6; 45.8 | 57.6; 58.0; 56.6 | 3.9; 3.7; 3.9 |
| of those, snapshots | not split | 30.3; 30.6; 29.2 | 0 |
| merges and queries | 25.5; 25.9; 26.4 | 15.5; 21.1; 22.1 | 0.1; 0.1; 0.1 |
| control | 3.5; 3.5; 3.5 | 3.4; 3.5; 3.6 | 4.6; 4.6; 4.7 |
| all | 148.8; 149.2; 154.5 | 98.9; 104.8; 104.5 | 30.4; 30.2; 30.6 |
| dollars for a billion readings, with all other parts | 4.149; 4.154; 4.259 | 3.269; 3.386; 3.382 | 1.083; 1.074; 1.085 |

**The priced run is $0.083 over,** which is what 4.2 bytes between zones cost. In the median run:

- Traffic is $0.609. The log's writes are $0.18 of it, exchanges $0.17, control $0.09, relays $0.09, and what workers still write to stores $0.08.
- The disks are $0.151, for 1.6 bytes a reading. Those are the log's dictionaries of keys, whose share a short run overstates. We have not measured a long one.
- Requests are $0.140. The workers' 638 PUTs are $0.066, all 5,840 GETs $0.049, listings $0.017, and the other PUTs $0.008. The ledger nodes make 3,634 of the GETs.
- The bucket's storage is $0.128, of which the log is $0.103 and the ledger's objects $0.025. CPU is $0.056.

The worst lag was 1.81 to 1.85 s, and a run counts up to 2 s. So there is little room to save requests by waiting longer.

**The run without a bucket is $0.18 over,** which is 9.1 bytes between zones. Even its best run missed. Two parts grew, each by the medians:

- The workers' writes went from 45.7 to 57.6 bytes, which adds $0.24, more than the whole miss. They are now 55% of the traffic.
- The kept log went from 12.2 to 13.3 bytes with its replicas, which adds $0.10.

Merges and queries are the next largest traffic, at $0.42, and they account for nearly all of the spread between runs.

**CPU and memory got worse.** Without a bucket, the thousand readings per CPU-second went from 398; 426; 456 to 272; 280; 289, and memory from 3,071 to 3,880 MiB.
That adds only $0.016 to the price, but whoever owns the machines feels it. These runs took no profile, so they do not say which change is the cause.
