# Extents: one way to be durable, and what a byte costs

## The problem

The log, the ledger and snapshots each need bytes that survive a zone returning with an empty or an old disk. We
expected about 60 MB/s before replication, as 60 appends a second of 300 KB plus bursts of 20 MB, and up to 40,000
random 4 KB reads a second. The aim was under 0.15 cores for all stores and writers together. **We did not reach it**:
see the measurements.

## The design

- **The catalog knows each extent's confirmed length**, so it can seal one at any time without asking anybody. There is
  no tail recovery and no fencing of stores. Every doubt has one answer: seal, and let the writer move on.
- **A store keeps no metadata**, only files named by ids that are never reused (and, later, a [bookmark](old-disks.md)). An old disk is then a disk that lacks
  some copies, and a late deletion cannot hit a new copy. On each start a store verifies the last block of each copy,
  since a file's length can be right while its end was never written.
- **Stores follow a list, not orders.** A file is deleted when its id has been allocated and is not listed. A whole list
  would be 60,000 entries for each of five stores at 100,000 extents, so the catalog keeps each store's last 1,024
  changes and sends those. A store waits on a watch, and does not poll.
- **Repair is pulled.** A store claims from one queue, fewest copies first, and reads as any client does. So a copy can
  be put together from three corrupt ones. An extent that cannot be repaired sinks in the queue.
- **Other stores time an absence by their own clocks.** By the catalog's stamps, the first store back after an hour's
  outage would give up on all the others at once.
- **Silence and slowness are told apart.** After 250 ms without a reply, a client pings. A store that answers
  nothing fails in a second, and one that answers only pings in four. Both limits double while attempts keep failing.
  (Verdicts and hedges have [since replaced](slow-copies.md) these pings.)

With 100,000 extents from 1,000 writers on 128 stores, each store had 2,309 to 2,424 copies, and the catalog's part
was 5.1 MB (`crates/catalog/src/extents/tests/mod.rs`).

## What a byte costs

`cargo run --release -p weir-store --example bytes -- --seconds 4` runs five stores and a client as real processes.
Figures are cores, stores + client. The computer was a 32-core virtual machine with ext4, **at a load average of 70 to
90 from other work**. The columns of a table ran at the same time, once each. The same binary differed by up to 25%
between runs, so only large differences mean anything. Figures from a quiet machine, where the stores take 0.07
cores in the standard run, are in [cost-of-durability.md](cost-of-durability.md).

| load | page cache, a thread for each read | direct writes, cached reads inline | and a timer for cold reads (kept) |
| --- | --- | --- | --- |
| 60 appends/s of 300 KB | 0.143 + 0.045 | 0.118 + 0.045 | 0.117 + 0.042 |
| 20 appends/s of 900 KB | 0.082 + 0.025 | 0.057 + 0.025 | 0.050 + 0.027 |
| 2 appends/s of 20 MB | 0.272 + 0.055 | 0.125 + 0.055 | 0.115 + 0.050 |
| 20 new extents/s of 2 MB | 0.475 + 0.065 | 0.177 + 0.068 | 0.150 + 0.060 |
| 4,000 reads/s of 4 KB, first touch | 0.175 + 0.033 (cached by the write) | 0.335 + 0.040 | 0.135 + 0.038 |
| 40,000 reads/s of 4 KB, cached | 1.190 + 0.182 | 0.270 + 0.150 | 0.325 + 0.170 |

So the expected writes (the first and third rows) take about 0.3 cores here, down from 0.5. Profiles show mostly the
kernel: wake-ups, copies through sockets, and the device. **Syncs cost more than bytes**: the same 18 MB/s takes half
the CPU in a third of the appends. What is left to gain lies with the callers, in fewer appends and fewer bytes.

- **Direct writes.** In a C loop, 1 MB writes took 0.23 to 0.27 CPU-seconds a gigabyte with `O_DIRECT`, and 0.33 to 1.35
  through the page cache. We take the high figure to be memory that the virtual machine had never touched, but did
  not confirm it. With a sync after each 300 KB it was 0.75 to 0.88 against 1.12 to 1.19. A large frame is received so
  that it *ends* on a page boundary, which lets its blocks go to the disk without a copy (worth 0.05 to 0.2 in the loop).
- **Reads without threads.** Handing a read to a thread costs more than the read. `RWF_NOWAIT` takes what is cached,
  and starts fetching the rest. Trying once more after a millisecond gets that too, with one wake-up for a whole batch.

## What did not help

These ran at load averages of 35 to 90, each at the same time as what it is compared with, but for the C loop.

| tried | result |
| --- | --- |
| `fallocate` | 0.63 to 0.73 s/GB against 0.75 to 0.88 for 300 KB appends, and nothing for 1 MB. Too little to reserve space for in thousands of open files |
| `RWF_DSYNC` in place of `fdatasync` | 0.80 to 0.88 s/GB against 0.75 to 0.88 |
| `SO_RCVLOWAT`, to wake once a frame | 0.158 cores against 0.152 for 300 KB appends, and 0.153 against 0.138 for 20 MB. We had guessed that wake-ups for each segment were a large cost. Removed |
| frames of 256 KB, 1 MB and 4 MB | 0.183, 0.137 and 0.115 cores for 20 MB appends. We kept 1 MB: a ping waits behind the frames, and 4 MB on a slow link would look like silence |
| reusing buffers | mimalloc does so already. Never giving memory back (`MIMALLOC_PURGE_DELAY=-1`), which a pool could at best match, gave 0.142 against 0.140 for 300 KB appends and 0.185 against 0.205 for 20 MB. It did halve large reads, 0.033 against 0.075. That is a setting for the whole program, not a reason for a pool |

## What testing found

- Seed 563 of the chaos story: an extent with only an empty write was confirmed at length 0, and so kept no copies. An
  empty write now lies after a block of padding.
- Fuzzing made a store create a file under a garbled id, which it then took for lost metadata at every start. The first
  cure asked the catalog before each new file. That made a write wait four seconds on a store that was cut off from the
  voters. We noticed because the planted bug `store-deletes-live-file` was no longer caught, and at first wrongly blamed
  the test. Appends are now signed instead.

3,000 seeds of the chaos story pass (`WEIR_SEEDS=3000 cargo test --release -p weir-store chaos`), and the stories catch
all nine bugs that can be planted in the store and its part of the catalog.

## Not done

- A store cannot be drained. A new or emptied one does [fill up](balance.md).
- A damaged copy is replaced whole, even if one block is bad.
- An extent is deleted whole, so one live span keeps all of it.
