# What coding with dictionaries costs, and a fourth pass

## The problem

[Coded flushes](coded-flushes.md) and [relays](bytes-in-their-zone.md) cut the price by a fifth, but with 1 s checkpoints a reading took 52% more CPU than in 0.3.0, and the cluster 26% more memory. Nobody had profiled that.
The aim was 1.3 times 0.3.0's readings per CPU-second in the standard run, with no more memory. **That aim is missed.**

All figures are from a 32-core virtual machine with AVX-512 and no hardware counters, at a load of 70 to 160. That makes everything up to twice as slow, so only runs that took place at once are compared. Each pair ran once.
Profiles are of `perf record` over 90 or 100 s of `weir bench --jitter` with 4 million meters, and include the end of an interval and a month. They leave out the recoding that follows the load, and assume that the load kept its pace.

## The profile

"Older" is a build from before coded flushes, relays and the ledger's objects.

| ns a reading | older, 10 s | `1a6e5e46`, 10 s | older, 1 s and 5 producers | `1a6e5e46`, the same |
| --- | --- | --- | --- | --- |
| brokers | 322 | 537 | 394 | **1,201** |
| workers | 1,000 | 1,019 | 1,272 | 1,403 |
| stores | 98 | 143 | 272 | 344 |
| voters | 122 | 143 | 233 | 260 |
| ledger nodes | 13 | 27 | 319 | 294 |
| all | 1,588 | 1,903 | 2,555 | 3,574 |
| brokers' memory, MiB | 279 | 654 | 286 | **1,284** |

**Four fifths of the loss, and all of the memory, were the brokers'.** We had also suspected early flushes, the shared write, and workers that read coded log. Workers showed no new function.

- Five brokers lead where two did, [so that no fetch crosses zones](bytes-in-their-zone.md). Each flushes by itself, which is probably most of what stores and voters lost.
- A relayed piece has about 250 records. It was coded and decoded by its sender, decoded by the leader, and then coded and decoded again for the flush. Each time it was some 35 lists, and each long one was sampled, sorted and given to zstd.
- A leader gave each partition of a parcel to another thread, for less work than handing it over takes.
- Each of five brokers had all 4 million keys, twice, and an index that was from a quarter to half full.

## What was changed

**1. A small relayed piece has only its keys coded** (`columns/recoded/keys_only.rs`). The rest of each block stays as it was packed. The sender still decodes and compares. This form is never stored.
`crates/services/kafka/examples/columns.rs`, with 250,000 meters in one partition:

| records in a batch | | ns to code | to decode | bytes |
| --- | --- | --- | --- | --- |
| 250 | in full | 174 | 64 | 3.81 |
| | keys only | **48** | **21** | **3.80** |
| 2,500 | in full | 87 | 44 | 3.10 |
| | keys only | 51 | 22 | 3.37 |

A relay codes once and decodes twice, so that saves about 210 ns with small batches, and no byte is added: Huffman tables cost a short list what they gain.
With large batches 0.27 bytes are worth three times as much as 80 ns. At 350 records the loss is 0.06 bytes and at 500 it is 0.16, so only one batch of up to 4 KiB is coded so.
**The first rule took any piece of up to 8 KiB.** When producers fell behind, their batches grew or left together, and relays sent 3.85 bytes in place of 3.52. All whole runs below had that rule.

**2. A dictionary shares its keys with the parts that it decodes with,** and its index is no longer a power of two. By arithmetic, a key that is a number takes 13 to 16 bytes, where it took 24 to 40.
Decoding now prefetches from every part, and not only the first.

**3. Up to 64 KiB are coded on the broker's own thread.**

**4. Planning a packed block is cheaper,** with the same bytes. Samples have fixed places and are sorted by counting, which vectors can do. Vectorised loops are also compiled for AVX2: the machine of our published figures has no AVX-512, and ran them with SSE2. That gain was not measured.

**5. A table's index has groups of a whole cache line,** so looking ahead asks for one line of it and not one and a half.

**6.** The broker's column writer kept a flag in memory, and each cell waited for the last.

## What they gain

The new build also had other changes, and was not optimised in the crates of SQL and the console. Its voters, which nothing here touches, took 15 to 19% more. So its brokers' figures are, if anything, too high.

| `weir bench --jitter` | | older | `1a6e5e46` | with these changes |
| --- | --- | --- | --- | --- |
| `--workers 0 --interval 1s --producers 5`, 4 million meters, at 310,000 a second | brokers' ns | 466 | 957 | **763** |
| | their MiB | 284 | 1,669 | **1,032** |
| the same with workers, under `perf`, behind its pace | brokers' MiB | 281 | 1,265 | **841** |
| 10 s, a million meters, 4 partitions and 2 workers | brokers' ns | 577 | 983 | 1,014 |
| | workers' ns | 822 | 826 | 803 |
| | all, in thousand readings per CPU-second | 434 | 333 | 313 |
| | all, in MiB | 1,505 | 1,712 | 1,781 |

**With relays, two fifths of the brokers' extra CPU and nearly half of their extra memory are won back. Without relays no gain shows.** Every bill was right in the last run, and in smaller ones with relays and with `skew`.

By the changes' own functions in the second of those runs, each as a share of lz4, splitting and checking in its own profile:

| change | before | after |
| --- | --- | --- |
| 1, 2 and 4: all coding and packing in brokers | 3.2 | 2.2 |
| 3: the brokers' kernel | 1.08 | 0.95 |
| 6: the column writer, in the run at 10 s | 0.11 | 0.06 |

Changes 4 and 5 gain the workers a few percent at most, which these runs cannot tell from noise. Nor did batches of 1,024 records in place of 512 show a gain.
At first change 5 gained nothing at all, since the compiler stopped inlining a closure over 16 buckets.

## What was not built

| | |
| --- | --- |
| A checksum in place of the sender's decoding | With change 1 that decoding is 21 ns. And a leader with another packer makes other bytes of the same records, so it would refuse every parcel |
| Prefetching into the second cache, or in smaller bursts | A model of three tables took 108 ns, and 101 to 115 with those. Its time follows the number of lines, at about 12 ns each |
| One table for a meter's interval and its contract | A prototype had gained 83 ns between the ends of intervals, but 14 in the standard run, and meters that report every quarter of an hour would only lose. It needs one operator to take over another's saved state |
| A bill of 64 bytes in place of 80 | `Option<NonZero<i128>>` is another shape, and no upgrade accepts that |
| Merging the ledger's runs without a radix sort | By arithmetic, merging ten sorted runs takes about as long as its three passes |

## What is left

- A relay leaves at once, so a producer's request becomes four more. What brokers spend outside coding and splitting is still over twice what it was.
- With producers in every zone, every broker holds every key. That is 64 MiB each for 4 million meters.
- A client opens a connection for each question about a topic (`kafka/client.rs`, `talk`). With `RUST_BACKTRACE` set, the broker also captures a backtrace as each closes.
- Workers' profile is flat. Looking ahead has a tenth, and nothing else has 6%.

## Where features meet

Nothing that is stored has changed, so names, backups, restores, expiry, buckets, rights and crashes meet what they did before. A parcel is sent only from cluster version 3, whose first release this is.
