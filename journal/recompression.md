# Batches that the broker can read and a consumer cannot

A consumer never gets past a batch that it cannot decompress, so one producer can stop other users for good. [Three rounds of attacks](hostile-user.md)
found such batches, and twice we answered with a rule for each: one member of gzip, short names in its header, a zstd frame's window. The third round flipped bits in
Huffman-coded literals, which libzstd forgives and Go's decoder does not. No check of headers can see that.

## How large the problem was

We made 366,000 batches. Most were honest ones with one or two bits flipped, and 60,000 were lz4 blocks built with lengths near the format's edges.
The broker's validation, already without its rules for gzip's header and zstd's window, took 145,490. We gave those to the decompressors of franz-go, sarama, Java,
kafka-python and aiokafka, and the gzip ones to Node's, which KafkaJS uses.

| codec | taken | unreadable as sent | by |
| --- | --- | --- | --- |
| gzip | 3,658 | 0 | |
| snappy | 58,210 | 5,933 | aiokafka |
| lz4 | 69,425 | 13,717 | franz-go and sarama |
| zstd | 14,197 | 760 | franz-go and sarama |

We had known only of zstd. All the lz4 cases had one cause: a block's last token has no match, and the four bits for a match's length were not zero. Only Go's decoder looks at them.
We did not find out what aiokafka dislikes in the snappy ones.

## The options

- **More rules.** That had failed twice.
- **A second, stricter decoder.** It would still not be the one that a consumer has.
- **Store the records uncompressed.** It is sure, but takes 3.6 times the disk and the network for our readings.
- **Compress the validated records again.** Consumers then get only what an ordinary compressor wrote. We chose this for gzip, snappy and zstd, and deleted their rules.

lz4 is the main job's codec, and has no entropy coding, so all of its rules fit on a page. It is still checked and stored as sent, with one more comparison for each block.

## What it costs

Nanoseconds for each record of about 67 bytes, in batches of 4,000. This is a fully optimised build on a busy computer, and the best of seven runs.

| codec | reading alone | checking, and compressing again | size, against the library's default level |
| --- | --- | --- | --- |
| lz4, only checked | 18 | 29 | the same |
| snappy | 33 | 118 | +0.4% |
| zstd, level 1 | 48 | 195 | -1.3% |
| gzip, level 2 | 84 | 397 | +4.9% |

At 400,000 readings a second, that is 0.08 of a core with zstd and 0.16 with gzip, over all brokers. A batch of one record takes 16 µs with zstd and 8 µs with gzip, mostly to set up the codecs.

The compressor is fed a step at a time, and its work and memory are charged to the user. A byte of such a batch pays for twice as much work, so the ratio at which throttling begins stays about where it was.

A batch can grow: 600 kB of noise, repeated, is further apart than level 1 looks back. So what is stored of one request is limited to 32 MiB, as the request is, and the rest must be sent again.

The zstd frame states its content's size. The streaming compressor cannot know that in advance, so we put it into the header afterwards. We did so for kafka-python, which we
remembered to read only 1 MiB of a frame without a size. Its present version has no such limit. We kept the size, since it saves a consumer from guessing.

## Afterwards

Of 1.8 million such batches, from three seeds, 661,018 were stored, and those decompressors read them all. So they did 20 batches of up to 31 MiB. Through a real broker, librdkafka 2.16
and kcat read all 489,589 records of 179,630 stored batches, and franz-go read all 159 frames of the last attack.

For lz4 this is evidence and not proof: a decoder that we did not try may have a rule that we do not know. The mutation run is not among the project's tests, since it needs those clients.
