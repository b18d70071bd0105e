# Parse once: templates and columns

## The problem

A reading took 36 bytes in each of three copies and in each fetch, though it holds about 10 until keys have a dictionary. Those bytes were three quarters of the cost of a billion readings.
The broker decompressed each batch, walked its lz4 again, and walked its records. The worker decompressed it, walked it and parsed its JSON. Small batches were decompressed twice and compressed again.

## The design

- **A template is only punctuation and names.** Each cell says what kind of token it is, and a column of one kind pays nothing for that. So `12`, `12.5` and `null` in one field make one shape, and not three.
- **A token becomes a number only if printing gives it back.** `007`, `-0.0` and `1e3` stay text.
- **Strings are packed by column:** a dictionary; a *stencil*, which reads the places that vary as digits, and so covers times, ids and UUIDs with no calendar; or zstd.
- **A block has at most 4,096 records and 512 KiB,** so any reader's step is bounded. Its batch keeps Kafka's header, with codec 7, which validation refuses. The index and the catalog did not change.
- **Large batches are split during validation,** at their sender's expense. Small ones wait decompressed for their flush, and are split together.
- **The reader of tokens can only accept.** `serde_json` judges each template, with a zero in each slot, and each odd token. After any error, even a swallowed one, the record is printed and parsed.
- **A job that reads bytes** gets them printed. While it has a value, the thread knows that slice's address, and `json::object` on it reads the tokens.
- **For recoding:** each column states its size and depends on no other, and a shape names the slot that its keys repeat. That column can be replaced, and the rest copied.

## What it gains

Nanoseconds for each record, from `kafka/examples/columns.rs` and the same loop on `8fba9208`. Each is the best of 27 rounds on a very busy computer, where other runs were up to 80% slower.

| input | bytes stored | broker: check and store | job: read and parse | with `read_json` | printing for a consumer |
| --- | --- | --- | --- | --- | --- |
| readings, 625 in lz4 | 36.4 → 10.2 | 57 → 85 | 68 → 51 | 13 | 70 |
| 78 in lz4 | 38.1 → 10.1 | 175 → 95 | | 12 | 68 |
| 3, uncompressed | 88.4 → 10.1 | 89 → 100 | | 12 | 44 |
| 1, uncompressed | 88.4 → 10.1 | 162 → 156 | | 12 | 44 |
| 1 in lz4 | 38.2 → 10.1 | 407 → 261 | | 12 | 69 |
| 625 in zstd | 20.1 → 10.2 | 214 → 127 | 110 → 51 | 12 | 186 |
| made-up movements of stock, with a UUID, a time and a decimal | 70.8 → 22.4 | 69 → 219 | 316 → 140 | 69 | 123 |
| Nexmark | 153 → 75 | 120 → 452 | 178 → 221 | 46 | 259 |
| 100 random bytes, 625 in lz4 | 109, as sent | 21 → 22 | the same | | 2 |

Both figures under "read and parse" have the new lz4 decoder. Bytes leave out the notes of producers' batches.

`weir bench --jitter --meters 2000000 --seconds 50`, once, both builds at the same time: the log's copies fell from 110.8 to 31.9 bytes a reading, fetches from 37.0 to 10.5, and a billion readings from $15.64 to $7.12.
**CPU in all did not change:** brokers took 56 ns more, workers 45 less and stores 25 less. The prototype had promised a gain of 140.

Brokers, stores and voters together, in nanoseconds for each record. One producer at a steady rate, one run each (two for random bytes), both builds at the same time. The new build had other changes of that hour too.

| | writing | with a plain consumer that keeps up | a plain consumer reads it all again |
| --- | --- | --- | --- |
| readings in lz4 | 540 → 531 | 594 → 704 | 144 → 205 |
| readings in zstd | 711 → 563 | 788 → 917 | 106 → 318 |
| Nexmark | 1,484 → 1,834 | 1,505 → 2,189 | 358 → 682 |
| random bytes | 799 → 821; 751 → 749 | 823 → 869; 790 → 849 | 330 → 320; 369 → 309 |

So a log with one plain consumer costs less than twice as much, except for reading zstd again. But each further consumer that keeps up costs a broker about 130 ns a reading, where it cost about 20.
It is also sent 45 bytes in place of 36. A cache of printed batches would mend the first, and was not built.

## What was tried

| | alone | |
| --- | --- | --- |
| lz4_flex, and a second walk for the rules of a block's end | 55 ns to read a reading; 33 without the walk | replaced |
| Our own decoder, which notes the end as it goes | 36 | kept |
| The same with no branch for long lengths | 38 | dropped, never committed |
| Print each record, then compare it with the last at each literal, for lz4 ("Store and serve records as templates and columns") | 98 ns for a consumer | replaced |
| Print by column, and write lz4's matches straight from the template | 78 | kept |
| And a table of 10,000 groups of digits, in place of multiplications | 71 | kept |
| Nexmark's text without zstd | 131 bytes, 307 ns to store, 146 to print and parse | lost: bytes decide. Never committed |
| One zstd context for each thread | printing Nexmark fell from about 400 ns to 250 | kept |

Weighed on paper only: splitting every batch into rows at validation, which allocates for each tiny batch and holds 80 bytes a reading until the flush; and parsing times into instants, which needs a rule for each way to write one.

**Wrong guesses.** We blamed zstd's matches for slow text, but making a context runs `cpuid`, which a virtual machine traps. We expected printing by column to halve the printer's time, and by itself it gained 3 ns: each digit waited for a multiplication.

## How it is checked

`columns/tests/columns` draws 1,500 blocks, and tries every one-byte edit of a value. Each record must come back, and eight types must get `serde_json`'s verdict in all three ways of reading. That catches five planted bugs.
It also found an old one: for a type whose fields swallow their errors, the quick reader of text took `{"id":-}` for an object.
Four fuzz targets ran for two minutes each and found nothing: 168,000 sets of records, 5.7 million blocks, 4.7 million batches and 16.6 million batches of columns.

## What is left

- Splitting takes about 50 ns with no hot spot left. It is bound by instructions, many of them checks of bounds and overflow.
- A job that reads Nexmark's events as bytes pays 43 ns more, for half the network.
- Nobody is charged for splitting small batches. Records of 256 one-letter tokens in 63 shapes took 175 ns for each byte. With a limit on a block's columns by its size they take 55, so a request of 32 MiB can hold a flush for about 2 s.
- The broker does not read a block back before it stores it. That would cost about 50 ns.
