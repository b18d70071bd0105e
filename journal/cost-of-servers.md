# What brokers, stores and voters spend, and what local changes gain

## The problem

In the standard run a reading took 1,466 ns, against an aim of about 700. Brokers took 380, stores 158 and voters 133. We tried to lower those without changing a protocol or a stored byte.

**Brokers gained about 35 ns. Stores and voters gained nothing.**

## The profile

One run of 70 s with 4 million meters and jitter, under `perf`, on a busy virtual machine.

| | ns a reading |
| --- | --- |
| brokers: checking and cutting records | 54 |
| lz4 | 33 |
| packing columns | 16 |
| the kernel | 36 |
| requests, flushes, fetches and allocation, with no function over 6 | 71 |
| recoding: finding ids, and finding their keys again for the check | 34 |
| the rest of the codec, with the check | 50 |
| its reads and writes | 19 |
| stores: appends and bookmarks, two thirds in the kernel | 108 |
| while the log was recoded, three quarters in the kernel | 48 |
| voters, with no function of ours over 2 | 135 |

**Voters pay for messages.** Their leader woke 167 times a second, at 150 µs each. In a trace of 20 s it heard, each second, 77 beats, 36 calls from witnesses, 21 queries and 12 commands.
Ten of those queries were `weir bench` asking for the newest epoch. Both leading brokers' flushes shared one round nearly every time, so we found no round to save. The timers and system calls showed no waste of any size either.

## What was kept

Each figure is from a loop over one partition's 2.5 million readings, in lz4 batches of 625. The builds took turns on one core, and wrote the same bytes. Pairs are the best rounds of separate runs.

| ns a reading | before, after |
| --- | --- |
| **Ids in groups of eight,** compared at once. The misses of 64 keys overlap, for their slots and again for their keys: to encode | 53, 42; 43, 34; 47, 34 |
| **Asking for a key 48 ids ahead:** to decode | 30, 22; 21, 18; 25, 20 |
| **Patterns that outlast their block,** with fixed loads, an inlined comparison of keys and leaner varints: to validate and store | 99, 93; 101, 99 |
| **Records in runs of 16,** checked, then fingerprinted, then cut: the same, on top of that | 93, 89 |

With `skew`, all four took encoding from 77 to 67, decoding from 38 to 35, and storing from 113 to 103. One other run gave only 119 to 115 for storing. **Batches of 3 and of 60 records take 3 to 5% longer to store.**

In the whole system, with 1 million meters in 4 partitions and both builds at once, brokers went from 603 to 565 ns, while stores, voters and workers stayed within 2%. That build also had the allocator's change below.
A pair with 4 million meters gave 326 and 275. But the computer was overloaded ninefold, and the unchanged roles differed by as much, so it shows nothing.

## What did not pay

| | |
| --- | --- |
| lz4 with no branch on a length ("Decompress lz4's short sequences without branches") | 27 ns against 25. **We had guessed at mispredictions.** A third of the time falls on a match's loads, which probably wait for the bytes just written: a value repeats its key |
| Giving out first the small blocks that were freed last ("Reuse the small blocks that were freed last") | Voters took 593 ns against 590, and stores 501 against 503. **One load in mimalloc had 4% of the voters' time,** but that wait seems only to move elsewhere |
| Bins and bits in separate passes, and a narrower read of bits | under 1 ns; never committed |
| Cells of 9 bytes in place of 16 | 1 to 2 ns, within the noise; never committed |
| Compiling for AVX2 and BMI | 1 ns to store, and 5 to recode |
| Gathering the hottest code, on ordinary pages | voters 703 against 705, stores 582 against 584 |
| [The same on huge pages](fixed-cost.md), now under load | 7% of voters and stores, 6% of brokers and 13% of machines, with 800,000 meters. That would be about 30 ns in the standard run. The processes' resident sizes added up to 400 MiB more, so it stays out |

The samples by which a broker sees whether recoding pays were left alone. By arithmetic, the first sample decides for readings, so they cost one piece and one index for each recoding.

## What is left

About 350 ns of these three roles is paid for each message, wake-up and sync, and lies in no one function. Only fewer of those would lower it: one leading broker at this load, fewer witnesses, or fewer flushes. Each gives up slack or makes acknowledgements later.
