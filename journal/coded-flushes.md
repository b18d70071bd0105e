# Coding a flush before it leaves the broker

## The problem

A reading crossed two zones as 10.1 bytes of [columns](columns.md), and again as 4.0 once it was [recoded](recoding.md). That was 29 of the 126 bytes between zones in a run with a bucket, or $0.58 for a billion readings.
A trial of the codec on single flushes of 125 ms gave 3.64 bytes with a warm dictionary, so the first 10 were never needed.

## Where a new key goes

| design | | |
| --- | --- | --- |
| its part of the dictionary is written with the flush | A piece names its parts by their spans, so that is one more write before the acknowledgement. Meters that report every quarter of an hour would make 7,200 parts | lost, on paper |
| the flush keeps it as it is, and a timer stores all new keys | Ids that never come again are written twice, up to 512 MiB a day for a topic | lost, on paper |
| **the flush keeps it as it is, and keys are stored once some have come again** | A warm-up makes one or two parts. Keys that never come again cost only memory | kept |

The encoder adds every key to its index at once, but uses only the ids that the catalog holds. A key that it finds and may not use is a *miss*. Once the misses have a kilobyte and a 64th of the dictionary, the learner stores a part.
It then reads that back from the stores, so a flush is compared against the very keys that a reader will get. No flush waits for a dictionary to be written or read: it goes as it did before.

## How long a dictionary lives

`Append` names the extents of the parts that each range needs, and counts as a write to them. So they expire by the same marks as the flush, and a backup finds them among the log's extents. The catalog still knows only each partition's newest dictionary.

| danger | guard | planted bug |
| --- | --- | --- |
| The dictionary expires with the first records that used it | every flush renews it | `log-frees-dictionary-of-flush` |
| A broker has it in memory after the stores have lost or deleted it | the range is refused unless the log has each extent, with a sound copy on a store that is up. The broker then drops its keys and writes the range again | `log-takes-flush-without-dictionary` |
| The codec has a bug | each piece is decoded from its final bytes, and compared | `log-trusts-recoding` |
| The flusher and the rewriter both add keys, or two leaders do | nothing: a piece names its own parts, so either lineage can be read. The last command wins, and the other relearns what it lacks | |
| A new leader needs producers' sequence numbers | the note stays plain, in front of the coded batches | |

Retention by size, the room for a job's backlog and the limits on a fetch all go by decoded sizes, as they did.

## When the second pass still pays

It is still needed for small flushes, whose padding and notes outweigh their records, for a job's output, for what earlier releases stored, and for the flushes before a dictionary.
The old test was four pieces for all of a broker's work. With a warm-up of 10 s in 150, that would rewrite everything or nothing, by chance.

An extent is freed whole, so **each extent now gets its own verdict**. The rewriter reads only the index to see how much of the extent is pieces that are still wanted, which counts padding, deleted topics and records that go to segments. It then tries four pieces, drawn by size.
Flushes that are over an eighth new keys go to an extent of their own, so that a warm-up is rewritten and the rest is not. An estimate by the flusher, kept in the catalog, lost on paper: it would guess what the rewriter can measure.

## What it gains

`weir bench --jitter --interval 1s --workers 0 --seed 5521`, with 4 million meters, beside a build from before it. One pair, at the same time.

| for each reading | before | after |
| --- | --- | --- |
| the log's writes between zones | 28.9 B | **9.3 B** |
| of which flushes | 20.8 | 7.9, and 1.1 for keys |
| of which recoding | 8.1 | 0.3 |
| written by the stores | 43.2 | 13.9 |
| read back by brokers | 12.7 | 1.0 |
| kept, in one copy | 4.04 | 4.33 |
| brokers' CPU; stores' | 445 ns; 132 | 498 ns; 104 |
| brokers' memory | 289 MiB | 518 MiB |

That is $0.39 less traffic for a billion. Keeping it costs $0.01 more in a bucket, or $0.08 on disks, since small pieces and their padding now stay.
The keys are stored during the warm-up, so the benchmark adds their share to the measured time. They are 0.53 of the bytes kept, and would be next to nothing over a day.

The computer had four times as many busy threads as cores, and both runs fell behind their pace, so the times are rough and the pair says nothing of latency. A run with a million meters that kept its pace was acknowledged in 0.14 s at the median, and 0.23 s at p99.

**A wrong guess.** We expected the brokers to save CPU, since the second pass goes. They did not: the codec and its check are most of that pass, and only reading the log back is saved.

## Where features meet

| it meets | |
| --- | --- |
| a topic that is deleted, or made again | a dictionary belongs to a partition's id, which is never used again. Its keys expire with the cluster's retention |
| a backup, a restore or a copy | parts are extents of the log like any other, and the new brokers read them |
| expiry and compaction | a dictionary is begun again after a day, or once its first record has gone. A segment has its own |
| a rolling upgrade | nothing is coded before cluster version 3 |
| a bucket that is away, and a full disk | dictionaries never leave the stores. If a part cannot be written, flushes go on without its keys |
| a second job, or a user with few rights | a dictionary has only the keys of one partition, and no client ever gets it |
| a crash, or a command given twice | a part that no command names is dropped with its hold |

Two thirds of the whole system's seeds code flushes of any size. In the story `meeting`, keys come again and readers check them, so dictionaries meet deleted topics, expiry, backups, restores and copies there. The log's own stories add compaction.

## What is left

- An extent that stays has pieces of one flush each, about an eighth as large as recoded ones. Reading old log from a bucket takes that many more requests.
- A compacted topic's flushes stay for the cluster's retention if they are under an eighth of an extent that is not worth recoding.
