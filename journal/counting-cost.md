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
