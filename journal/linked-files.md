# The ledger's files say only what has changed

## The problem

The billing job rewrites 3 million bills in every epoch. Each took about 24 bytes of Parquet: a key that never changes, three totals that grew a little, and
`posted`, which is how much one of them grew. The news in a row is about 12 bits. Epochs' rows were about 55 bytes written for each reading, and merges 11 more. The aim was 30 for both.

## The options

| | bytes a row | |
| --- | --- | --- |
| tighter columns alone | 18.5, estimated | it is what a file without a predecessor gets |
| keys in a file of their own, and whole values | 10.5, and 14 late in a month, estimated | not built. With merges it misses the aim |
| differences from the last whole file | not estimated | not built. The differences grow, and `posted` follows from nothing |
| **differences from the file of the epoch before** | about 2, and one whole file in 8 | built |

A writer keeps its last epoch's rows, and cuts the next files where those ended. A *linked* file says which keys came and went. For each column of integers, a sample chooses whether to store
the value or its growth, and whether that equals, or is a multiple of, the same of a column to its left. The multiple is kept for each row. So the ledger finds each account's price without knowing what one is,
and `posted` takes nothing. Every miss is stored, so a wrong choice costs only bytes. Parquet cannot say any of this, so files are now [packed columns](packed-exchanges.md), and 0.1.0's are only read.

- **References.** A transaction names the extents of all files that it links to. The catalog checks that they live, and keeps them as long as the run. If one has gone, the writer writes whole files.
- **Indexes.** A file's chain is listed in an index that the writer puts in the same append, so the catalog has one entry for each writer, and there is no second sync.
- **Reading.** Files of one chain are opened together, and the pairing already says which rows are hidden. `_changes` decodes a chain once for all its epochs.
- **A chain ends** after 8 files, or at three times the bytes of its first, or when under half the keys are shared.
- **Merges** count three linked runs as one, so they take 16 epochs and not 8, and end where a chain does.

## Measurements

`weir bench --jitter --meters 400000 --seconds 260`, both builds at once, on a computer at a load of over 100. It has three chains, the end of a month, a closed interval and its merges. Bytes written a reading:

| | before | after |
| --- | --- | --- |
| what workers write, less three times their checkpoints' state | 55 | 14 |
| what the stores write beyond the log and the workers: merges, and padding | 11.5 | 4.1 |

Queries ran in turn throughout. Mean CPU of the ledger's nodes and their children, plus that of the stores, in ms. The second pair is from an earlier run:

| | Parquet | now | Parquet | chains of 12, decoded whole |
| --- | --- | --- | --- | --- |
| one account | 4.3 + 1.6 | 4.4 + 1.2 | 4.7 + 1.4 | 6.9 + 1.6 |
| `sum(charge)` | 62 + 26 | 69 + 22 | 67 + 27 | 111 + 25 |
| `count(*)` | 50 + 23 | 53 + 20 | 55 + 22 | 69 + 22 |
| the sum as of an earlier epoch | 68 + 29 | 66 + 20 | 63 + 23 | 103 + 23 |
| `sum(posted)` of one epoch's changes | 13 + 11 | **17 + 13** | 12 + 9 | 28 + 11 |
| the same of all changes | 120 + 69 | 85 + 27 | 129 + 70 | 99 + 25 |
| one account's changes | 8.9 + 4.3 | 5.1 + 1.8 | 10.0 + 4.0 | 7.5 + 2.8 |

The second pair is "Link each epoch's ledger files to those of the epoch before". Three changes then went in together, so we do not know the share of each: chains of 8, decoding only the rows
around a lookup's token and the values that something wanted depends on, and merges that end with a chain.

## What we got wrong

- **We expected a linked row to decode in 5 ns, and scans to get quicker** since there is less to sort. They took 1.7 times as long.
- A test of the room that a named epoch holds failed once tables were small. The rows of `epochs` went to the stores in two appends, each padded to a block, and that growth now showed. They go in one.

## Left open

- **With 1 s checkpoints, successive epochs share a tenth of their keys, so nothing is linked.** Linking to all keys of the last ten epochs would make whoever follows `_changes` read the whole table each second.
- One epoch's changes cost a quarter more to sum, and their reader fetches the chain so far: up to three times a whole file.
- A writer holds its last epoch's rows, 56 bytes for a bill, outside its memory budget. It keeps none of an epoch whose output was parked.
- Rows are still sorted and gathered, which is about 6% of a worker. State emits them page by page, but not in order within a page.
- A table whose rows nearly all share their first key column is cut without regard to the last files, and gains little.
