# Counting what a billion readings cost

## The problem

`weir bench` divided by the readings that were due. A cluster that fell 24 s behind therefore seemed to bill 1.4 million for each CPU-second.
And its one figure for traffic was the loopback device's, which has no purposes, no zones, and everything else on the computer.

## Readings

Readings are billed an epoch at a time, so a fixed 120 s holds 11, 12 or 13 epochs of 10 s: an error of 8%. Interpolating between commits is up to 2% low, on paper, because the last epoch is not full.
So the measured time goes from one commit to another. If a commit is overdue at the end, the wait for it counts.

Work that comes less often than the run is long is not seen. The ledger merges bills every 16 epochs, which adds about 4 bytes written for each reading.

## Bytes

| | |
| --- | --- |
| Counters in every process (not built) | They could tell snapshots from rows. But each process would have to report them, and a path that is forgotten looks free |
| **The kernel's count for each connection** | The roles of its two ends give the purpose, and their machines the zones. A worker's snapshots and rows share one figure, and a connection loses up to its last second |

With a million meters, jitter and the formats of 0.1.0, it gave 384 bytes sent, 285 between zones, 118 kept and $16.74. The estimate on paper was $17.

## After columns, pages, linked files and the tick

At `13490fe5`, three standard runs with jitter, in turn with 0.1.0, on a quiet computer. [docs/performance.md](../docs/performance.md) had each run at that time. The medians:

| | 0.1.0 | then | aim |
| --- | --- | --- | --- |
| thousand readings per CPU-second | 508 | 759 (1.49 times) | 2.5 times |
| bytes written | 300 | 76, without merges | 110 |
| bytes sent | 420 | 142, without merges | 200 |
| between zones | | 105 | 130 |
| log kept | | 31 | 13 |

Of the bytes sent, workers' writes were 45, producers 37, the log's copies 31, exchanges 18 and fetches 10. The brokers' CPU rose by 9%, since they now split the records.

## The priced run

The price that matters is that with a bucket and 1 s checkpoints, and `weir bench` could not take a bucket. Its `with_a_bucket` was worked out from the size of one copy, with no requests, and with the snapshots still crossing zones.
`weir measure` took every stranger on a broker's socket for a producer, so reads from the bucket made 43.0 bytes of 37.0. And all producers crossed with four fifths of their bytes by assumption, so showing them a nearer broker could have gained nothing.

| question | chosen | not chosen |
| --- | --- | --- |
| Where are requests counted? | In the HTTP client, under the library and under Weir's retries. Each process appends a line to one file, if `WEIR_BUCKET_REQUESTS` names it. A killed process loses nothing | A proxy in the benchmark would have to sign again and speak TLS. Counters in the beats would give operators a metric, but change a format, and lose a dead process's last requests. There is no such metric yet |
| Whose is a connection to a broker? | The kernel's bytes for each broker's zone are shared out by what the producers of each zone sent there since the last sample | The kernel knows a socket's process and not its thread, and `Host` tells no local port |
| How does the log reach the bucket in 150 s? | The brokers are restarted after the run, which seals their extents. The move is charged by its bytes, like the recoding by its records | Waiting for the extents' age takes ten minutes. Moving the set-up before the run would restart the brokers under the job, and change who fetches from where. So `MeasureLog` tells what is about to leave |
| Which reads are of history? | A worker's GETs of objects that no process of the cluster wrote. An object that a merge has rewritten is missed | All of workers' GETs, which was the first try. It gave $4.25, since workers make about ten a second without any history |

### Checks

These ran in network namespaces of their own, with 100,000 meters, five producers and 1 s checkpoints, for 60 s of which 50 were measured. Each is one run, on an overloaded computer and at a low level of optimisation, so no time counts.
At a fortieth of the size, fixed costs make the price $12 to $13, which says nothing about the full run.

| bytes for each reading | counted, without work put off | loopback's total | missed |
| --- | --- | --- | --- |
| no bucket | 305.6 | 310.3 | 1.5% |
| an S3 server | 312.2 | 317.6 | 1.7% |

That is about 50 kB a second. The kernel opened 32 connections a second, most of them to the brokers' ports, and `ss` does not see those that end between two samples. If that stays the same at full size, it is 0.13 bytes a reading, or $0.003.
The first guess was the ledger's child processes, but they have no TCP sockets.

A proxy that delays the bucket counted the requests of whole runs too:

| Weir's count; the proxy's | PUT | GET | LIST | DELETE | bytes kept |
| --- | --- | --- | --- | --- | --- |
| 100,000 meters | 919; 919 | 1,570; 1,570 | 60; 60 | 14; 14 | 9,150,602; 9,154,698 |
| 20,000 meters | 825; 830 | 1,402; 1,402 | 62; 63 | 15; 15 | 2,465,930; 2,478,218 |
| the same with 35 days of history | 907; 987 | 2,097; 2,097 | 60; 63 | 15; 15 | 1,001,230,474; the same |

The proxy also sees the benchmark's own listings, its import, and a checkpoint that comes between the report and the cluster's end. Those would explain the differences, but the requests were not matched one by one.

### What it showed

- **History** of 35 days costs $0.004 to keep in the bucket, and $1.75 to read: 4.4 GETs for 1,000 readings, with 20,000 meters and 16 MiB for each worker. The estimate from `weir measure` was $1.92.
- **A year of ledger** costs $0.41 to $0.43 with 100,000 meters, and $0.48 to $0.58 with 20,000. The estimate was $0.46.
- **The dictionaries stay on the disks.** The bucket kept 3.5 bytes a reading, and the disks 5.0, or $0.47, in a run of six rounds. That would be about $0.19 in 150 s, and next to nothing in the day for which a dictionary serves.
  It is in the price, because it is what the run has left. `with_a_bucket` had priced it as if it were in the bucket.
- **Snapshots and rows** share connections, and are told apart by the checkpoints' sizes. Without a bucket that gave 21.8 and 49.2 bytes, and with one the rows alone were 37.3. The difference is probably the snapshots' padding to whole blocks, which does not grow with the load.
- A broker's few requests while nothing happens, and its restart, are charged with the work that was put off. That errs on the dear side.
