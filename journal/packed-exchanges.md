# Exchanges as packed columns

## The problem

A reading crosses two exchanges. They sent 29 bytes for it, all between zones, where it holds an 8-byte id and about 12 bits for each
crossing. Routing and encoding took 168 ns of a worker's 986. Snapshots, archives, the log and the ledger had the same need: a slice of like values as few bytes.

Every figure below is from one run, on a 32-core computer at a load of 80 to 200. Two builds that are compared ran at the same time.

## One codec

`crates/foundation/packed` codes integers in blocks of 512. A sample of 32 chooses between values and their differences, a base, a common factor and a width. What does not fit is an exception,
so a poor choice costs only bytes. Serde values become one such column for each field.

| way to give a part of a value its column | verdict |
| --- | --- |
| by its position in the value | not built. One `None` shifts all later fields into other columns |
| by a hash of its path | not built. Two of 8 fields share one of 256 columns a tenth of the time |
| a chain of columns, and a new chain for each variant or list | built. Both ends number the columns as they first need them, so no layout is stored |

A value of numbers alone skips the layout: once serde's code is inlined, each field is one store. For a reading of five fields, in ns:

| values in a batch | bytes each | pack | unpack | the same without the short cut |
| --- | --- | --- | --- | --- |
| 4 | 17.0 | 98 | 39 | 101, 47 |
| 64 | 10.8 | 24 | 7 | 32, 15 |
| 1,024 | 10.3 | 6 | 6 | 15, 14 |

## The exchange

- Records wait as they are, in a list for each worker, and are packed 512 at a time. Those that own memory are packed as they come, since only that tells their size.
- **Credit counts records too,** at 8 bytes each. A batch can pack into 20 bytes, and the first window of 64 KiB would then put 1.6 million records in front of a barrier.
- A slow operator takes a batch in parts. The receiver unpacks it again for each part, and so keeps nothing but a count. Keeping an unpacker for each channel was not built.
- A type with code of its own may write one form and read another. It travels as rows that are read back, as before. So does any type whose made-up values do not come back from columns.

| bytes a reading, with jitter | before | after |
| --- | --- | --- |
| `kelvane` | 29.3 | 17.7 |
| `skew` | 23.4 | 12.3 |
| 1 s checkpoints | 29.0 | 18.0 |
| 120 workers, so two hops | 69.2 | 46.4 |

**We have not shown that it saves CPU by itself.** With this and the [first linked files](linked-files.md), workers took 745 ns against 688. That pair was built in 256 units, in which serde's code is not
inlined, and only the new build was being profiled. In a later profile, with the job in one unit, routing, combining and the exchange's own code were about 9% of 577 ns. The integer codec, which snapshots and the ledger share, was 8% more.

## What the next profile showed

Shares of a worker's time, scaled by functions that did not change:

| change | before | after | |
| --- | --- | --- | --- |
| a reading's month by arithmetic, and not by chrono | 1.0% | inlined | kept |
| the billing job remembers recent prices in 16 KB | 10.1% | about 5% | kept. The price list is small, but the meters' state keeps pushing it out of the cache |
| constant blocks are not planned | 3.9% | 3.2% | kept |
| the combiner sets hot records aside without a branch | 4.5% | 5.0% | lost: "Screen records for the combiner without a branch" |

**The totals hardly show these.** The last three together took workers from 508 ns to 500 with 4 million meters, which is within the noise. In a pair in which only the new build was being profiled, they went from 424 to 440.

**A wrong guess:** two thirds of the combiner's samples lay behind its branch, and we took that for mispredictions. We now suspect the same cache misses as for prices.

## Left open

- The three tables' prefetches are 13% of a worker, and the operators 10%. Operators still take one record at a time. A pipe hands its consumer a whole batch, so an operator of batches needs no change here.
- Planning a column costs about 250 ns however short it is. With 120 workers and short epochs, parcels have a few dozen records.
- Of the 17.7 bytes, about 12 are ids. A dictionary for each channel would have to survive recoveries and rescaling.
