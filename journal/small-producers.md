# Small producers must not multiply flushes

## The problem

With 5,000 franz-go producers at their defaults, each sending five records a second, two leaders flushed back to back: 345 rounds of witnesses a second, where the beat gives 40. A flush costs [the same whatever its size](flushes.md).

## Two causes

**One client in thousands always seems held up,** and each started a flush at once. Now a small client that is held up gets its flush 0.2 ms for each such client after the last one began, if there are 64 or more. Clients that are [read in rounds](small-requests.md) do not count against one that waits for each answer, and a heavy client still starts a flush at once.

That was thought to be all, and it took the syncs of extents only from 202 a second to 163.

**Each new pair of producer and partition needs a read of sequence numbers,** and each finished read started a flush, which found more to read. These producers make 200,000 such pairs. After a flush of 64 batches or more, the next for that reason now waits half a beat.
To read ahead, as a batch is staged, would save that second flush too. It was not built: clients in rounds are staged only just before the flush, and would wait a whole beat more.

## Measured

Real processes, with 1 s checkpoints, in one pair that ran at the same moment. The load average was about 130, which itself holds back the flushes of the build before.

| a second | before | after |
| --- | --- | --- |
| syncs of extents | 127 | 70 |
| of bookmarks | 144 | 63 |
| of voters | 141 | 89 |
| cores of the whole cluster | 0.98 | 0.88 |

**The aim of 0.3 s at p99 was not shown on real processes.** Both builds waited for seconds on that computer, and the new one no less. Producers that named their zones waited 0.8 to 1.7 s at p99, in a run of their own.

The simulator charges nothing for CPU, so it gives only the waits that the design causes. It had 5,000 such producers and 40 partitions, with one seed:

| | median, ms | p99, ms | reads of sequence numbers |
| --- | --- | --- | --- |
| a beat of 125 ms, with no pacing and no rounds | 35 | 63 | 19,702 |
| the same, as built | 67 | 147 | 6,232 |
| and with zones | 114 | 152 | 6,231 |
| a beat of 200 ms | 93 | 222 | 3,889 |
| and with zones | 167 | 227 | 3,900 |

So fewer flushes cost about 80 ms at p99, on a computer with time to spare.

## What is left

A request still takes about 30 µs of a broker's one thread, and the load counts it as 256 bytes, so such a crowd does not spread the leaders. Producers that name their zones do spread their connections.
