# A fifth pass: the workers' requests, and where memory is free

## The problem

Three aims were open. The priced run met $1.00 only just, readings per CPU-second were 0.99 times those of 0.3.0 where the aim is 1.3, and memory had grown by 4 to 13% where it was not to grow.
No stored format could change. **One small gain was found, in requests. CPU and memory gained nothing.**

The figures here are single runs on a 32-core virtual machine with AVX-512 and no hardware counters, at a load of 130 to 230. Runs at full size fell behind their pace there, so only counts, bytes and shares mean anything.

## Why workers read from the bucket

[The last pass](small-change.md#the-whole) left ten GETs a second unexplained. The list of a priced run's requests shows bursts in which a worker reads some 25 of its own objects, two or three times each. It read back 704 of its 996.
That is the compaction of pages. Each epoch is an object, and a few of its patches outlive the rest, so every object soon counts as sparse. What is live in it lies in several places, which were more than 128 KiB apart.

Reads now share a request across 512 KiB. At 85 MB a second those bytes take 6 ms, where a request takes 30 to begin.

| one worker with 800,000 meters, priced, seed 6104 | before | after |
| --- | --- | --- |
| checkpoints | 126 | 131 |
| the worker's GETs | 245 | 131 |

For five such workers that works out at $0.005 for a billion readings. Look-ups in an archive that lies in a bucket now read more bytes for fewer requests, which was not timed.

| not built | why |
| --- | --- |
| A gap of 1 MiB | By arithmetic, 512 scattered look-ups could then fetch 256 MB, which takes longer than their requests on a link of 1 Gbit |
| More than 16 sparse objects before a compaction | A recovery would read from all of them |
| Keeping small patches in memory, so that a compaction reads nothing | The budget would have to count them |

## CPU

The profile of the standard run is as flat as [the last one](cost-of-coding.md). In workers, looking ahead has 13% and nothing else has 5%. In brokers, splitting has 8% and lz4 6%. Two thirds of the stores' time and half of the voters' are the kernel's.

**A wrong guess.** With relays, mimalloc has 8% of the brokers, and we expected one caller. Stacks showed dozens, of which the largest had 1% of a broker.

## Memory

A preloaded library asked the C library's heap what was in use. Small blocks and mappings of 8 MB or more are not in that heap.

| MiB, all five of a role, in the standard run | the heap | in use |
| --- | --- | --- |
| workers, before the interval and the month end | 1,042 | 855 |
| workers, afterwards | 1,566 | 1,115 |
| brokers | 324 | 200 to 220 |
| stores | 82 | 0 between writes |

**We took the workers' 450 free MiB for holes. Most are not.** Sampled every 20 ms, a single worker with 800,000 meters had 282 of its 311 MiB in use at the peak. For one epoch it holds every meter's closed interval as a put and as a row, and the bills of two months.
By arithmetic, the brokers' 200 MiB are 64 of recent batches, and as much for each of two dictionaries, the readings' and the contracts'.

| not built | would save, by arithmetic | why not |
| --- | --- | --- |
| A bill of 64 bytes, with `saved_as` for what was posted | 107 MiB | Each snapshot would convert and fingerprint every bill, and upgrades would rest on a declared version |
| Giving the heap's free pages back after a checkpoint | up to 260 MiB between the ends of intervals | The peak stays, and that is what a machine must have |
| Dropping an idle dictionary after 30 s, and not 20 minutes | 64 MiB | The heap has grown by then, and meters that report every quarter of an hour would find none |

## The whole

These are three runs of `b9d69718` on a quiet computer, in turn with `36dc65a7`. [performance.md](../docs/performance.md) has the method and the other figures. A byte between zones for each reading costs $0.02 for a billion.

| bytes between zones for each reading | priced | 1 s, no bucket | standard run |
| --- | --- | --- | --- |
| producers | 0 | 0 | 29.6 |
| relays | 4.3 | 4.3 | 0 |
| the log's writes | 8.8 | 9.2 | 8.8 |
| exchanges | 8.4; 8.3; 8.4 | 8.3 | 8.2; 8.1; 8.1 |
| the workers' writes | 4.1; 4.3; 4.1 | 49.1; 47.8; 49.1 | 24.4; 24.4; 24.2 |
| merges and queries | 0.1 | 17.4; 17.7; 19.4 | 1.8 |
| control | 2.3 | 2.0 | 0.7 |

Workers made 609, 599 and 612 GETs, which is five a second where there had been ten. Requests cost $0.111 to $0.113, where [an earlier build](figures-of-earlier-releases.md#the-price-with-1-s-checkpoints) paid $0.115 to $0.118 on another seed.

Brokers took 542 to 557 MiB in the standard run, against 288 to 318 before. So their dictionaries, at 128 MiB by our arithmetic, explain only half of that.
