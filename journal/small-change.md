# The last cents: padding, requests and the merges' zone

## The problem

The priced run cost $1.083 for a billion readings, against an aim of $1.00, and [no single part](cost.md#the-price-with-1-s-checkpoints) was large any more.
The kernel's counts for each pair of roles showed what the benchmark's purposes had hidden. Manifests are 1.75 MB a second between zones, which is about three quarters of "control", and the voters' own messages are 0.41 MB.

**The figures below are weak.** Each is from one pair of runs at the same time, on 32 cores at a load of 100 to 200, and the newer build was only partly optimised. It therefore took more checkpoints, or fell behind. So the table has no measured price. [The whole](#the-whole) was measured on a quiet computer.

## What each change gains

| change | measured: before; after | worked out for the priced run |
| --- | --- | --- |
| A write's last block travels without its padding | flushes between zones, with 500,000 meters: 12.3; 9.8 bytes a reading | half a block for each of 40 flushes a second and two zones: 0.4 bytes, or $0.008 |
| A merge reads 4 MiB ahead in an object | in the simulator, 10 MB in steps of 50 kB take 3 GETs, where each of 39 chunks took one | about 9 of the ledger nodes' 30 GETs a second, or $0.009 |
| A sweep rests 10 s for each 1,000 objects, and not 1 s | nothing: no run lasts the day after which it matters | $0.011 less for listings, and $0.001 more rent. The best rest is about 13 s |
| One zone at a time has a copy of each new extent of the ledger | the share of merges' reads that cross, with 500,000 meters: 15%; 7% | nothing with a bucket. Without one, about 2 bytes, or $0.04 |

The zone changes each hour, so no store keeps more than its share for long. It is the last of a store's drawbacks in a placement, so it never costs a copy, nor picks a slow or full store.
The price of the slower sweep is that dead objects, and a copy of the cluster, go unnoticed for up to an hour and a half once the bucket has a day of the ledger. That was nine minutes.

## The whole

These are three runs of `d4f832da`, which also has [packed manifests and more patient compaction](short-checkpoints.md), beside the [medians before](cost.md#the-price-with-1-s-checkpoints), from another seed and machine. [figures-of-earlier-releases.md](figures-of-earlier-releases.md#the-price-with-1-s-checkpoints) has the method.

| bytes between zones for each reading | priced, before | priced | no bucket, before | no bucket |
| --- | --- | --- | --- | --- |
| relays | 4.3 | 4.3 | 4.3 | 4.3 |
| the log's writes | 9.2 | 8.8 | 9.6 | 9.2 |
| exchanges | 8.3 | 8.3; 8.4; 8.3 | 8.3 | 8.2; 8.2; 8.3 |
| the workers' writes | 3.9 | 4.1; 4.0; 3.8 | 57.6 | 49.0; 48.5; 50.2 |
| merges and queries | 0.1 | 0.1 | 21.1 | 18.0; 18.4; 17.7 |
| control | 4.6 | 2.3 | 3.5 | 2.0 |
| the ledger nodes' GETs, in all | 3,634 | 2,096; 2,239; 2,344 | | |
| dollars for a billion | 1.083 | 1.003; 0.997; 0.999 | 3.38 | 3.10; 3.09; 3.12 |

Over half of the priced run's gain is the manifests'. About $0.01 is the slower sweep's, which the benchmark works out and does not observe. Without that the run would miss $1.00.
Workers still make 10 GETs a second, which is $0.01, and we have not found out why.

## The dictionaries

They are $0.17 of the price: three copies on disks for 35 days, and their way there. But one serves for a day, and the run charges all of it to 150 s. So a cluster that keeps running pays a few tenths of a cent.
**The price was left as it is,** so that it compares with earlier ones. The report now gives both figures beside it. With a million meters for 100 s they were $0.254 and $0.008.

Moving dictionaries to the bucket would lower the benchmark's figure by $0.14 and a user's bill by nothing. And a new leader could not decode acknowledged records during an outage.

## What lost

- **One node merges all of the workers' objects,** and fetches each whole, so that three tables share a GET. It is in "Merge the ledger's new files on one node, in turn" and the commit after it. On paper it saves 10 GETs a second.
  With a million meters the ledger made 1.44 GETs for each worker's PUT, against 1.55 without it and 2.46 before any reading ahead. That did not pay for leaving all merges to one node.
- **An archive's newest runs in the bucket,** on paper. Each entry is written to the stores twice, once in its epoch and once in its first merge, which is nearly all of the workers' 3.9 bytes. It would save $0.03, but add a PUT to the slowest epochs, and let a late reading stall the job in an outage.
- **Each broker flushes its own zone's batches,** on paper. A reading would cross 2.4 times and not 2.8, for a new way to sequence.
- **Sorting a parcel of charges by key,** on paper: 7.5 bits each, or $0.015, for more CPU.

## Why workers wrote more without a bucket

They went from 45.7 to 57.6 bytes a reading with 4 million meters. With a million they did not: 54.8 in a build like 0.3.0, and 50.9 in the newer one.
Our guess is the compaction of pages. State now shares its extents with rows, so each looks sparse, and compaction begins only at 48 MiB of such bytes. More patient compaction has since taken back about 8 of the 12 bytes, together with other changes.

## Other traffic

These pairs are from before the changes above. They have a million meters for 80 s, 10 s checkpoints and no bucket (seed 5311). At this size the log's flushes are small, and most are recoded.

| dollars for a billion | a build like 0.3.0 | with relays and coded flushes |
| --- | --- | --- |
| `skew` | 3.22 | 2.52 |
| `backfill` | 3.94 | 3.26 |
| `--quarter-hourly` | 4.03 | 3.62 |

## Where features meet

| it meets | what happens |
| --- | --- |
| a rolling upgrade | Below cluster version 3 blocks travel whole, and the catalog ignores what an extent is for. A job's program of 0.3.0 goes on as before |
| a backup, a restore or a copy | What is stored has not changed. A copy is noticed later in a large bucket, but before anything is deleted, as before |
| a slow machine or a full disk | The zone's turn passes on if its node is a suspect, and a store that is low on room is passed over. A cache of under 256 MiB reads nothing ahead |
| a second job | All jobs' ledgers share the zone |
| a crash, or a command given twice | None of this has state |
