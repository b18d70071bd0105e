# Recoding the log with a dictionary of keys

Large flushes are now [coded from the start](coded-flushes.md), with this codec and these dictionaries. Only what would still shrink is written again.

## The problem

With [columns](columns.md), a reading took 10.2 bytes in each of three copies, and 8 of those were its meter's id. Keeping that for 35 days was over half of the cost of a billion readings. The aim was 4.3 bytes a copy.
A batch cannot do better, since no meter comes twice in it. With real meters none comes twice in a quarter of an hour.

**The floor** of the jittered workload is about 2.6 bytes: 9.7 bits for a reading's delay, 10.7 for its value if its household is known, and 0.2 for late and old readings. That needs each meter's exact phase and household,
and 3 bits of it rest on an accident of the generator, which keeps the readings of one millisecond in order.

## The codec

One partition of the standard run: 250,000 meters for 150 s, in blocks of 310 records from four producers. Times are nanoseconds of CPU for each record, on a busy computer: ours the best of three, the rivals' of one run.

| rival | bytes | to encode | to decode |
| --- | --- | --- | --- |
| zstd 1 on pieces of 256 KiB | 10.20 | 11 | |
| zstd 3 with a window of 32 MiB | 6.72 | 294 | |
| zstd 9 with that window | 5.46 | 287 | |
| **ids from a dictionary, and long columns coded by their entropy** | **3.47**, and 0.53 of dictionary | 45 | 24 |

The dictionary's share falls with time, to 0.08 bytes after 16 minutes. For the long columns, in bits and nanoseconds:

| | ids, as they are | timestamps | `at` | `milli_wh` |
| --- | --- | --- | --- | --- |
| `weir_packed::pack` | 16.7, 3 | 1.17, 2 | 0.44, 1 | 14.4, 3 |
| the library `pco`, level 4 | 16.1, 13 | 0.74, 9 | 0.36, 8 | 14.8, 15 |
| `pco`, level 8 | 15.8, 32 | 0.70, 11 | 0.24, 8 | 12.5, 32 |
| **fixed logarithmic bins, which zstd's Huffman coder takes** | 15.8, 4 | 0.61, 3 | 0.22, 4 | 12.4, 4 |

`pco` searches for the best bins, and they are no better. The entropy of `milli_wh` by itself is 12.3 bits, so an arithmetic coder has nothing left to gain. These rivals were a few lines each in a scratch program, and were never committed.

Ids are given in the order in which keys first come, so meters that report together have ids close together. An id is stored as its distance from the median of 512 neighbours.

| input | before | after | dictionary, over 150 s | to encode | to decode |
| --- | --- | --- | --- | --- | --- |
| `quarter-hourly` | 10.2 | 3.47 | 0.53 | 40 | 21 |
| `backfill` | 10.7 | 3.76 | 0.53 | 54 | 28 |
| `skew`, all five hot meters in the partition | 11.7 | 3.78 | 0.37 | 63 | 32 |
| `kelvane` with UUIDs for meters | 18.4 | 3.48 | 1.07 | 134 | 109 |
| made-up usage events with random ids, and no key | 19.4 | 19.1 | 0 | 26 | 18 |
| the same, with the id as the key | 19.4 | 15.4 | 3.58, and full | 196 | 110 |

**Measured as entropy, and not built.** A value's difference from its meter's last takes 12.2 bits, which is no gain. A class for each key in the dictionary would leave 11.4 bits if it came from the key's first value, and 11.1 from seven values.
That is 3 or 4% of a reading, less the classes themselves, and it would tie the dictionary to one field of one template.

## Where recoded records go

| design | the catalog, after 35 days at 4 million a second | |
| --- | --- | --- |
| a segment for each partition and step, as for topics with a long retention | 1.4 million entries or more in the part that is cloned and encoded whole, and as many extents. Slow partitions need merges | lost, on paper |
| **shared extents, and a second index of the same kind** | about 250,000 extents in the paged part, and under 300 entries for a partition | kept. Without recoding it was 470,000 extents |

- **One goal for all partitions.** A flush's extent mixes them, so it is free only when all have left it. Recoding ahead would free nothing.
- **The catalog knows only the newest dictionary.** A piece names the parts that it needs, and each step counts as a write to their extents. So they expire with the last piece that uses them.
- **Decoding gives back the very batches,** so the check is a comparison of bytes, and no reader changed. A piece that fails it is stored as it was. Batches of 0.1.0 are first split into columns, and are compared by a checksum of their records.
- **An entry's size is that of the decoded piece.** So every limit on a fetch's memory holds as it did. A block that is denser than four cells a byte is not taken apart, which bounds the time.
- **Noise stays where it is.** Writing random bytes again would add 11% to their price. So a broker tries four pieces first, and if they gain under an eighth, it writes only new pages.

**A wrong guess.** The first command kept the extent of a step's page, and took the pieces to lie in the same one. When a store failed between the two writes they did not, and records were lost.
The log's random stories found that at their eleventh seed, before it was ever committed. It is now the planted bug `log-keeps-only-the-page`.

## In the whole system

`weir bench --jitter --meters 1000000 --partitions 4 --seed 31`, once. Its partitions are as large as the standard run's.

| for each reading | flushes alone | with recoding |
| --- | --- | --- |
| log kept, with three copies, dictionaries and pages | 31 B | **12.0 B**, of which 1.6 are dictionaries |
| sent by brokers to the stores, and so written | 32 B | 44.2 B |
| read back by brokers | 0 | 11.9 B, of which 0.03 cross a zone |
| all traffic, and that between zones | | 168 B, 114 B |
| a billion readings | about $5.10 | $3.43, or $2.42 if one copy lay in a bucket |

Recoding 10.5 million records took the brokers 160 ns each and the stores 40, on a computer with six times as many busy threads as cores. Taking them in had cost the brokers 230 ns there.
So recoding is about two thirds as dear as that, and we have no figure from a quiet computer. A quarter of it went to finding ids.

So a table of our own took the place of `hashbrown`'s, which is in "Recode many blocks of columns together, with a dictionary of keys". It touches the slots of 128 keys before it compares any.
With both on one core at once, encoding took 57, 53 and 57 ns against 82, 71 and 56, and with UUIDs 108 against 208. Tighter loops for decoding, in the same change, gained nothing that we could measure. The whole system was not measured again.

## What is left

- Only Kafka keys get ids. A wide field that recurs in the value alone does not.
- A dictionary keeps its first order for a day. If devices drift, an id costs up to 18 bits in place of 15.
- If all three copies of a block of a dictionary are lost, up to a day of that partition cannot be read.
- A record that was flushed alone has no columns, and gets only zstd.
- One long compaction delays all recoding, since its partition must reach the goal too.
