# Cold state: our own LSM tree, not a library's

## The problem

Billing remembers 35 days of intervals for 4 million meters: about 14 billion entries, far more than memory. It adds
4 million every 15 minutes, and patches 1,000 to 40,000 a second at random. Neither a checkpoint nor a restore may feel
the size, and owners change at every rescale. The rule was to take a well-kept library if it came close.

## The comparison

One benchmark drives all three through one interface (`crates/state/examples/archive/scenario.rs`). It is one worker of
120: 33,333 meters with 7 days of history, which is 22 million 16-byte values, and a fifth of their size as memory. Each
workload runs 180 epochs with a checkpoint after each. Every 90th adds an interval for each meter, and each patches 83
(`kelvane`) or 3,333 (`backfill`) random old ones. CPU is the whole process's, with compaction. Ours and SlateDB write
to memory, and fjall to a local disk. One run each, on a machine with a load average of 40 to 90.

| | `Archive` | SlateDB 0.18 | fjall 3.1 |
| --- | --- | --- | --- |
| bytes stored an entry | **17.4** | 40.5 | 24.4 |
| import, CPU an entry | **59 ns** | 5,727 ns | 228 ns |
| `kelvane`, CPU an epoch | **1.4 ms** | 52 ms | 15 ms |
| `kelvane`, written an epoch | **37 kB** | 849 kB | 516 kB |
| `backfill`, CPU an epoch | **33 ms** | 176 ms | 101 ms |
| `backfill`, CPU an operation | **9 µs** | 47 µs | 27 µs |
| `backfill`, written an epoch | **442 kB** | 788 kB | 3,441 kB |
| `backfill`, read from the store a patch | 4.0 kB | 4.4 kB | none: it is all local |
| restore and 83 patches | **1.9 ms** | 73 ms | 2.9 s |
| read for that | **1.9 MB** | 37.7 MB | 568 MB, all of it |

Ours is `cargo run --release -p weir-state --example archive`. An earlier run of it gave 2.0 ms and 40 ms an epoch. The
rivals are in commit 9a3f45f, under `crates/state/rivals`, and were removed in the next.

Times 120 workers and over 10 s, `kelvane` comes to 0.02 cores with ours, 0.18 with fjall and 0.62 with SlateDB. The
whole cluster's budget is 0.6. So neither comes close, and we keep our own. Both libraries also bring their own threads
or clocks, so our simulator could not have run them as they are; and fjall cannot start without a full download.

What the comparison does not show:

- The store's own cost. A patch is one 4 kB read over the network for ours and SlateDB, and none for fjall, which would
  win some of `backfill` back there.
- The libraries at their best. Both got a 12-byte key with no meter id in it. SlateDB had no log of its own, 1 GB for
  indexes and filters outside the budget, and polled once an epoch; it has no bulk load that we found, so the import went
  through its memtable. Our first two fjall runs were unfair: with its defaults it read and checksummed large blocks on
  every lookup (60 ms an epoch on `kelvane`), pinning indexes and filters gave 20 ms, and partitioning them the 15 above.
  We did not profile SlateDB.

## Why ours is smaller and cheaper

It knows that an entry is a key and a slot.

- A key is stored once for its run of slots, and evenly spaced slots cost no bytes. An entry is its value and one byte.
- Where most keys have a slot, a run says so once, and keeps a Bloom filter only of its other entries. History therefore
  needs no filter at all. Its index is about 1% of it, and is read in parts, on demand.
- Runs are shared by token range, so a restore or a rescale reads only manifests.
- A fetch pins answers, not blocks, and puts update them. So it cannot go stale, whatever compaction does meanwhile.

## Decisions along the way

- **An archive uploads its own puts**, instead of adding them to the worker's one append. That is one more small write an
  epoch. In return the barrier only swaps a buffer, with the sorting done afterwards, and a 3 kB run never keeps an extent
  of dead table deltas alive. The other way was not measured.
- **Only a merge that includes the oldest run drops expired slots.** Any other could drop a patch and uncover the value
  under it; the model test catches that bug when it is planted. To make such merges happen, everything is merged whenever
  the newer runs come to a third of the oldest. So history stays up to about a third beyond its retention (an estimate).
  Over 105 days of slots the bytes, runs and extents stay bounded.
  At first that rule held only for archives over 8 MiB, and our test, with small parts, never saw a smaller one. With 0.49 MB retained, 3.4 MB were kept.
  Now it holds from 16 KiB of newer runs: 0.68 MB are kept, and each byte is rewritten 2.8 times instead of 1.6.
- **Slots are sorted highest first**, so that a merge meets a key's newest slot before those that it expires.
- The research proposed one file a day with a layer of patches. One size-tiered tree does the same without knowing what a
  day is, and so serves any job. It rewrites more: old history is copied by every full merge.

## What went wrong

- A test of bytes an entry failed at first. With its 64 kB parts, the padding after each part's index adds several percent.
  The default part is 512 kB, and the test now uses that.
- Our estimate of a lookup counted its filters and the scan of its block, and forgot the binary search of the index. In the
  profile that costs as much as the scan, since it misses the cache and a fetched slot is searched for three times. It has not been tuned.
