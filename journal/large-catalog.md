# A catalog of 1.6 million extents

## The problem

35 days of log at 4 million readings a second are 435 TB at 36 bytes a reading, or 1.62 million extents. At 10 bytes they are 450,000.
In 0.1.0 the larger catalog was a snapshot of 122 MB, and elections began near 100 MB. The tagged encoding had since become 3 to 7 times slower.
A voter encoded, checksummed, sent and decoded that on its one thread. It also went through all extents, or all of one store's, for each
`weir status`, each mark of retention, each list of duties, and each store that joined, stopped, was suspected or was given up.

## Freezing: three maps

Another thread can encode only a catalog that stands still. 1.62 million extents with the six maps that refer to them, in a program of its own, twice:

| | bytes for each extent | clone | building it | a random lookup |
| --- | --- | --- | --- | --- |
| `BTreeMap`, as before | 320 | 700 to 920 ms | 0.8 to 1.0 s | 510 to 600 ns |
| `imbl::OrdMap` 7.1 | 360 | 0.8 µs | 1.4 to 1.6 s | 600 to 640 ns |
| **pages of 1,024 entries, copied on write** | 184 | 0.3 to 0.5 ms | 0.3 s | 530 to 540 ns |

We expected to take the library. But ids only grow, and a B-tree that splits its last node stays half empty. Its licence is also not on our list.
The clone still grows with the catalog, by one counter for each page. Not built: `fork`, which the simulator cannot run; a second catalog
that applies every entry on another thread, which doubles memory and CPU; and larger extents, which would make repairs and retention coarser.

## The snapshot

A first piece has all but the extents. The others have columns of differences, in the same tagged encoding, with a dictionary for all fields that
are not numbers of a column. Each store's list and the queue of repairs are worked out again. A piece ends where the hash of an id says so, so most pieces keep their bytes.

It stays one record of one journal, so old, empty and damaged disks are judged as before. The head of the next journal is written beside the present one, 1 MiB for each sync.
Raft's message only offers a snapshot. The follower fetches it in pieces of 64 kB, eight at a time, and then shows Raft the offer. So the leader keeps nothing for
each follower, and to Raft and to the boot gate it is one slow message. The follower decodes it on another thread, and meanwhile votes but neither applies nor serves.

## The scans

- **A store that comes or goes** starts a pass that reviews 4,096 extents for each tick, and the leader ticks ten times a second until it is over. Only open extents and fetches are dealt with at once.
  A pass for each store would end sooner in a large cluster. One pass for all is simpler, and still finds work far faster than stores can copy.
- **The census** adds up counts that each review keeps. We first wanted exact counts for each set of three stores, but 250 stores have 2.6 million such sets.
  So during a pass it is an estimate, bounded by the absent stores' copies, and never 0 while a copy is missing.
- **Retention** releases 256 extents for each tick, and **duties** come in pages of 2,048.

## Figures

`examples/large_catalog.rs` in `meta`, in processor time, on a busy computer. Each row is one of the changes by itself.

| | 450,000 extents | 1,620,000 |
| --- | --- | --- |
| snapshot | 5.2 MB | 18.8 MB, or 11.6 bytes each where 0.1.0 took 75 |
| encoding, and decoding, on another thread | 68 and 127 ms | 344 and 569 ms |
| freezing | 0.12 ms | 0.31 ms |
| a census | 9 µs | 9 µs |
| a page of duties | 0.6 ms | 0.6 ms |
| losing a store, and each tick after it | 1.9 ms | 1.9 to 2.0 ms |
| each tick while the whole log expires | 0.4 ms | 0.4 ms |

The made-up extents hold about 6 bytes of information each, so the snapshot is within a factor of two of its floor.

Two clusters of five machines then ran side by side on four cores for ten minutes, with 20,000 meters, 64 partitions and an interval of 250 ms.
The computer's load average was 50 to 140, which explains both tails. So this shows no harm from the catalog, but would have hidden tens of milliseconds.

| | elections | acknowledgements, p50 and p99 | voters' cores | voters' memory | snapshots |
| --- | --- | --- | --- | --- | --- |
| empty | 0 | 64 and 947 ms | 0.32 | 341 MiB | up to 1.1 MB |
| 1.62 million extents, all waiting for repair | 0 | 63 and 886 ms | 0.34 | 2,165 MiB | two for each voter, of 0.8 to 1.2 s |

Every bill was right. A voter whose journal was then deleted had read the leader's snapshot 0.7 s after it was killed.

## What went wrong

- The first version wrote the snapshot twice, once on the voter's thread. Every test passed. Only the file's size showed it.
- All five voters took their snapshots within three seconds. They were staggered by the least size of the log, and not by the snapshot's. That was changed after the run above.

## What is left

- The first piece, and the clone, grow with the ledger's runs: by 0.1 MB a minute in the run above, until changes expire after two hours. Each commit goes through those runs. [Mended since](paged-views.md).
- Extents that are spared for a backup, a checkpoint's extents and a topic's own segments are in plain collections.
- `Miscounted` and `ListCopies` still scan. Only tests and `weir chaos` ask them.
- Entries of 0.1.0 are converted on the voter's thread, once for each batch of them. The extents now bypass the tree, but a large old catalog has not been timed.
