# When to flush

## The problem

A broker flushed every 125 ms, whatever the load and the checkpoint interval. One quiet producer waited 42 to 51 ms at the median, for a flush that it had to itself.
With checkpoints every 250 ms that wait was half an interval of lag. With checkpoints every 10 s it was more flushes than anybody needed.

## What a flush costs

One producer sent about eight records a second to an otherwise idle cluster of five machines. This is the difference from idling, in one run on a busy virtual machine:

| | messages | syncs | wake-ups | CPU, ms | written, KiB |
| --- | --- | --- | --- | --- | --- |
| the broker | | | 5 | 0.7 | |
| stores: three copies and five bookmarks | 6 and 10 | 3 and 5 | 63 | 3.5 | 13 |
| five voters | 10 | 5 | 33 | 3.0 | 20 |

Messages and syncs are counted from the code. Three of the syncs follow each other. So a flush takes about 7 ms of CPU whatever its size, and over half of that is the kernel's 0.3 ms for each of 13 syncs.
Its bytes hardly matter: with columns, the broker copies 10 bytes a reading twice, and padding is 2 KiB in 400.

## The design

`log/src/cadence.rs` decides.

- **Quiet**, up to 25 requests and a megabyte a second: each request starts a flush at once. A leaky bucket measures this by *requests*. One that counted flushes would let a busy broker make 25 more each second.
- **Busy**: an eighth of the checkpoint interval, between 20 and 200 ms, rounded down to a divisor of a second. The standard run's p99 was 61 ms above the period, so 250 ms would miss the limit of 300.
- A client that is held up, or 4 MiB, still start a flush at once. [Many light producers](small-requests.md) no longer keep that up.

## Measured

Pairs of single runs at the same time, with 1 million meters. The computer's load average was 90 to 150, which stretches every wait.

| | before | after |
| --- | --- | --- |
| one quiet producer, median, ms (0.1.0 before; two pairs) | 55; 60 | 24; 17 |
| the same with no job, on four cores | | 9 |
| 10 s checkpoints: cores of brokers, stores and voters | 0.194 | 0.183 |
| acknowledgements, p99, ms | 288 | 361 |
| 250 ms checkpoints that do not overlap: cores of the three (no columns before) | 0.375 | 0.586 |
| lag, p50 and p99, ms | 419, 703 | 375, 673 |

None of the aims (a fifth of the median, a p99 under 300 ms, a lag under 500 ms) was seen to be met. They need a quiet computer.

## Tried on the stores, and not kept

CPU for one append and its sync, in µs, in a loop in C on ext4:

| | 4 KiB | 400 KiB |
| --- | --- | --- |
| through the page cache, then `fdatasync` | 337 (today) | 501 |
| `O_DIRECT`, then `fdatasync` | 291 | 340 (today) |
| `O_DIRECT` with `RWF_DSYNC`, in one call | 287 | 320 |
| the same as the second, after `fallocate` | 220 | 270 |

The best would save 5 ns a reading in the standard run, and a store goes by a file's length. Asking for the free space takes 20 µs.

Not built: sending a command to only three of five voters, which would save two syncs of 13 but change which disks can vouch for a commit; and putting a quiet flush's records into the command, which would put records into the catalog.

## What it costs

A quiet broker may make 25 flushes a second where it made 8. That is up to 0.17 cores, and each flush takes a block of 4 KiB on three stores: 26 GB a day at the very most, against 8.
