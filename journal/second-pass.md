# The second pass over the workers

## The problem

With columns everywhere, workers still took 707 ns of a reading's 1,320, where the aim leaves them about 380. They also sent 47 of the 105 bytes that cross zones, which costs a
hundred times what their CPU does. So bytes came first. **The bytes fell by about two fifths. CPU fell only with short epochs, and its aim is missed.**

All figures are single runs on a 32-core virtual machine, at a load of 30 to 300. Builds that are compared ran at the same time, and were compiled in many units.
Under that load writes were retried and epochs came late, so only large differences mean anything.

## The profile

It is of a release build from before this work, with 4 million meters and jitter. Workers took 768 ns, and 883 with 1 s checkpoints.

| ns a reading, 10 s checkpoints | |
| --- | --- |
| looking ahead in the tables | 100 |
| the three operators | 87 |
| clearing new pages, when the month and the interval end | 76 |
| the rest of the kernel | 66 |
| packing and unpacking integers | about 55 |
| the sink: writing, sorting and gathering rows | about 55 |
| the combiner | 32 |
| filling the job's type from the log's columns | 27 |
| the archive | about 30 |
| allocators | about 20 |

With 1 s checkpoints, about 100 ns more went on the bookkeeping of patches. No ledger file was linked, so workers wrote 78 to 87 bytes and not 45, and merges moved 39 to 52.

## What was changed

**1. Known keys travel as numbers** (`packed/dictionary.rs`). Both ends of a channel keep the same table, and a key is sent as its slot. We had left this out
[before](packed-exchanges.md) because it would have to survive recoveries. It need not: a generation begins with empty tables.

- The slot is the number, so each end misses the cache once. Numbers in the order of arrival would be about 3 bits shorter, and cost a third miss. That was not built.
- A table stays at 4 KiB until keys come back. Otherwise contracts, which come once, would keep as much memory as readings do. The price is one more round of whole keys.
- The first version grew by a quarter and looked for duplicates while it did. Learning then took 44 ns a reading, in a short run that was mostly learning.

**2. A column may be multiples of another** (`packed/multiples.rs`), in exchanges, snapshots and the ledger's whole files. A charge becomes the number of its price.
In the ledger, `posted` is then a multiple of that price. Dividing as integers made this 26 ns a reading with 1 s checkpoints, so it divides as floats and multiplies back.
**The benchmark flatters this.** Its totals are minutes old, so nearly all are multiples of one price. Late in a month only those of flat tariffs are. Exchanges gain in any case.

Each by itself, on charges in batches of 512, with 160,000 accounts:

| | bytes | ns to pack | to unpack |
| --- | --- | --- | --- |
| before | 13.9 | 13 | 7 |
| multiples | 11.4 | 19 | 8 |
| and known keys | 6.2 | 26 | 12 |

**3. The rest.** Each gain is that of the change's own functions, in two profiles taken at once.

| change | ns before | after |
| --- | --- | --- |
| a byte for each place says which patch has it, in place of a bitmap for each patch (1 s) | about 120 | about 40 |
| a snapshot takes one hold for each extent, and not for each patch (1 s) | 14 | 0 |
| the sink prefetches the rows that it gathers | 5.7 | 7.4: no gain shown |
| a plan serves up to ten more blocks | 18 | 14 |
| billing remembers two prices in each slot | 4.8 | 1.9 |
| a round of the worker's loop allocates less | 23 | 19 |

Four changes answer the profiles of other shapes, and were **not measured afterwards**:

- An archive indexes its puts only once look-ups need that. Puts and their index took 60 ns when every reading closed an interval.
- A busy key's slots are sorted as numbers. That sort was a twelfth of a worker under `skew`.
- Old prices are found by interpolation. The search was 28 ns under `backfill`.
- A meter's contracts take 48 bytes, not 72. That pays for most of the dictionaries' memory.

## All together

With a million meters, five workers and new seeds. Every bill was verified. Bytes are those sent for a reading.

| | 10 s, before | after | 1 s, before | after |
| --- | --- | --- | --- | --- |
| exchanges | 19.4 | 7.9 | 18.4 | 8.2 |
| workers' writes | 53.5 | 37.0 | 110.9 | 89.8 |
| merges | none fell in the run | 9.2 | 113.5 | 68.6 |
| workers, ns | 850 | 839 | 1,862 | 1,525 |
| workers, MiB | 763 | 742 | 568 | 605 |

The first column has retries: on a quiet machine those bytes are 17.8 and 44.6. In another pair, with 2 million meters and 10 s, the workers' CPU **rose** from 761 to 831 ns, and their writes from 47 to 57 bytes.
Both clusters lagged by over 25 s there, and the new one retried writes. Its exchanges fell from 18.5 to 9.3.

## What lost

- **"Prefetch the combiner's doors and slots in passes of their own."** Two thirds of the combiner's samples lie on two loads, from 24 and 256 KB. They went, and copying each record took as long.
- **Prefetching state in bursts of 32, not 8.** A model gained a tenth. The real code took 67 ns against 70, and 82 against 81.
- **Prefetches that bypass the outer caches** changed nothing in the model. Plain loads in their place took twice as long.
- **Batches of 2,048** seemed to save about 10 ns. They also make four times as many records wait for cold state, so 512 stays.

## Why the floor is far

- The floor allows 7 ns for a prefetched line, and a loop of nothing else does take 6.5 here. But a reading needs an index line and up to two lines of an entry in each of three tables, and now four of dictionaries.
  A model of one table takes 18 to 20 ns. One table for a meter's interval and its contract would save one of the three, and changes the saved state.
- A fresh huge page costs 2 ns a byte on this virtual machine, three times what small pages do. The standard run ends a month, and so grows by about 700 MB in one round of twelve.
- After these, no function has 5%.

## Left open

- With 1 s checkpoints, 8 of a row's 13 bytes are its key, and a merge reads every row once. A file of keys that many epochs share would save that, if readers shared it between chains.
- Keys that are text have no dictionary.
- Each worker makes three appends and three commands for a checkpoint: tables, archive and ledger. They could be one.
- Queries of columns that are multiples decode their sources too. That was not timed.
- A chain may take three times its first file, which is now shorter. So by our estimate some of billing's chains end before their eighth file. Four times would restore them, and was not tested.

## What the whole came to

On a quiet machine, in turn with 0.1.0, the standard run fell from $5.00 to $3.18 a billion readings, but readings per CPU-second fell too: from 759,000 (1.49 times 0.1.0) at `13490fe5` to 682,000 (1.16 times) at `35e05943`.
0.1.0 itself did 508,000 the first time and 590,000 the second. Brokers went from 0.117 to 0.152 cores and stores from 0.052 to 0.063, now that they recode, and workers from 0.283 to 0.291.
With 1 s checkpoints there is no gain over 0.1.0 at all. A reading takes 1,470 ns, and the floor is about 440.
