# Hot state: a dense table, and a chain of deltas

## The problem

Every reading touches its meter's state, and the whole cluster may spend 1.5 µs on a reading. With a million keys a
worker, an access is cache misses and little else. Every checkpoint must also save that state, and billing's tables
change in three quite different ways:

| table | changes in an epoch |
| --- | --- |
| meters, with 10 s checkpoints | 99.5% of entries |
| meters, with 1 s checkpoints | 10%, in rotation |
| contracts | next to none |

The research advised writing hot tables whole at every checkpoint, so that a restore has no chain. That is right for
the first row. By arithmetic it writes ten times too much for the second, and all of the third for nothing, so it was
not built. Copy-on-write, as in Flink's heap backend, was not built either: when every entry changes it copies every
entry anyway, and adds a version check to each access.

## What we chose

Entries lie side by side in insertion order, with an open-addressing index and a "changed" bit each. A snapshot encodes
the changed entries at the barrier, into up to 16 sections by token. Each entry remembers, in a byte, which delta has its
newest copy, so the table knows how much of each delta is live. A delta is given up, and its stragglers written again,
when under a third of it is live, when it is trifling, when there are 32, or when several have stopped changing (each
would keep a whole extent of other tables' dead bytes alive). One rule covers the three rows; `tests/model/table_costs.rs`
holds it to this:

| pattern | result |
| --- | --- |
| 99.5% change | the chain is one delta, the size of the table |
| 10% in rotation, 100 epochs | at most 11 deltas, and at most 10% more written than changed |
| no change | nothing is written |
| a trickle for 25 epochs, then none | at most 3 extents stay alive |
| 1 owner to 5 | together they read under 1.5 times the table, and their first snapshots write nothing |

## Numbers

`cargo run --release -p weir-state --example table [KEYS]`, with a 24-byte value that encodes with its key to 31 bytes.
These are elapsed times on a 32-core machine whose load average was 50 to 90, so they are high and they vary; each cell
is the range over three to eight runs, or the one figure that there is.

| ns an entry | 4 million keys | 33,333 keys |
| --- | --- | --- |
| update, shuffled, std's `HashMap` | 169-225 | 41-95 |
| update, shuffled | 102-167 | 23-26 (once 167) |
| update, shuffled, after `prefetch` | 49-76 | 34-45 |
| update, in insertion order, after `prefetch` | 36-50 | 32-37 |
| snapshot, all changed | 33-64 | 40-57 |
| snapshot, a random 10% changed | 69-98 | 55 |
| restore | 113-214 | 104-106 (once 428) |

A snapshot of an unchanged table of 4 million keys takes 0.06 ms. With 120 workers a snapshot of all meters pauses a
worker for 1.5 ms. A 20 ms pause is reached at about 450,000 changed entries a worker, so **4 million meters need about
ten workers or more** to keep under it.

## What went wrong

- **We aimed at 10 ns an entry for a snapshot, and got about 40.** We guessed that the cause was postcard handing each
  varint to `memcpy` just after storing it byte by byte. Pushing the bytes one at a time was slower (54-61 ns against
  40-52, alternating runs), and one codegen unit changed nothing. The cause is not known.
- **The first version spent more on fresh pages than on encoding.** It built sections in new buffers and copied them into
  the caller's: 60-150 ns an entry at 4 million keys, with the kernel's page clearing the largest item in the benchmark's
  profile. Now the sections go to the store as they are, and the next snapshot reuses them. That keeps 31 more bytes a
  key in memory, beside the table's own 49.
- **A sparse snapshot cost four times as much an entry as a full one** (170-230 ns), because each entry was a cache miss
  taken alone. Loading 64 entries before encoding them brought it to 69-98.
- `prefetch` costs 10-20 ns a key when the table is in the cache already, as it is in the small benchmark. A real worker
  shares its caches with other processes; which way that falls has not been measured.

## Since then

The figures above are of the first version, which encoded with postcard, at the barrier. The barrier now only freezes
the set of changed entries, which are encoded in the background in a format of our own, so the pause no longer sets a
least number of workers. [cost.md](cost.md) has that story.

The chain of deltas has since given way to [pages](pages.md).
