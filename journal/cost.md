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
