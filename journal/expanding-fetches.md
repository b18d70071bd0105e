# Fetches that expand beyond a consumer's memory

A fetch was limited by its compressed bytes. In [the sixth round of attacks](hostile-user.md), 700 zstd batches of 1.5 kB, each 33 MB once expanded, fitted into
one answer. kcat, franz-go and sarama expand a whole answer at once, and died with 8 GB each. lz4 can expand about 250 times, and an empty record or header takes a
consumer far more memory than its bytes.

## The options

- **Never store a batch that expands more than 20 or 30 times,** by keeping it in snappy. Its sender would then pay in disk. But an answer of 16 MiB could still expand to
  about 350 MB, and to many times that in records and headers. Honest, repetitive data would take more disk, and lz4 would need a second pass.
- **Limit an answer by what it expands to.** That holds for any codec, and counts records and headers too. We chose this.

Validation adds up a batch's *footprint*: its decompressed bytes, 128 for each record and 32 for each header. An answer holds at most 128 MiB of that. The first batch is always
sent, so a batch that is larger by itself is refused. The job's fetches of 8 MiB come to about 60 MB by this count, and are not cut.

The footprint has to be known whenever a batch is read. It is stored in the header's field for the leader's epoch, which the log does not use and the checksum does
not cover. So the index and the catalog did not change. Consumers get -1 there, as before. That costs one more copy when a partition's answer is a single batch.

## Afterwards

Each client's peak memory in MB, at its default settings, with one broker and one run each:

| behind | kcat | franz-go | sarama |
| --- | --- | --- | --- |
| 700 batches of 33 MB of zeros | 133 | 267 | 461 |
| 12 batches of 960,000 empty records | 489 | 664 | 560 |
| 12 batches of 3.9 million empty headers | 14 | 351 | 408 |

They read all of the last two. In the first, they had read 6 to 18 GB of the 23 GB when we stopped them after 15 or 30 s.

So the weights are low for small records, by a factor of up to five. A client that reads from several brokers can hold an answer from each.
Padding still pays for a broker's work: its sender has spent the network on it, as with any other bytes. A consumer still needs time to expand such batches, and nothing limits how many a producer stores.
