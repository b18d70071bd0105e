# Catching up on a backlog

## The problem

The aim is five times the peer's readings per CPU-second, 1.41 million, and twice its rate, 11.4 million a second.
We had 1.13 million and 6.0 million, on an idle machine.

All figures here are single runs of `weir bench --backlog --seconds 100` (40 million readings, seed 1), on 12 cores of a
32-core virtual machine **that was busy with builds and tests**, at times on the same cores. Two runs of one binary
differed by up to a quarter, and the old version did only 0.8 to 1.0 million here. So compare rows, and quote none.

| | workers | million readings per CPU-second | million a second | memory, GB |
| --- | --- | --- | --- | --- |
| before | 5 | 0.81; 0.88 | 4.2; 4.7 | 4.8 |
| after | 5 | 1.19\*; 1.15 | 6.5\*; 6.1 | 3.1 to 3.3 |
| before | 16 | 1.01; 0.88; 0.87 | 10.1; 8.9; 8.7 | 5.9 to 6.0 |
| changes 1 to 5 alone, nearly | 16 | 1.22 | 12.4 | 5.9 |
| after | 16 | 1.08\*; 1.34\*; 1.10; 1.16; 1.09 | 9.8\*; 12.5\*; 10.7; 10.8; 10.4 | 3.7 to 3.8 |

"After" is `5979189`, or with a star an earlier build that had the combiner's look-ahead, below. Both include the
[new allocator](memory.md), to which the fall in memory is due, and `5979189` also has cheaper output. The gain is about
1.3 times. **The aim per CPU-second was missed here, and the rate was reached in two runs of six.** Twenty cores were
not tried, nor the peer's 160 million readings.

The two are not counted alike. Our time runs from killing the job to the last commit: it includes a restart (0.2 s), the
restore, and the last checkpoint (0.7 to 1.0 s of under 4). The peer's rate stops at the last record read. And 40 million
readings bear the same closing of an interval and a month as its 160 million.

**Both aims were met once the computer was idle.** On 20 cores and with the peer's 160 million readings, `c7eea5f` did 1.39 to 1.53
million per CPU-second and 14.7 to 24.9 million a second ([figures-before-0.1.0.md](figures-before-0.1.0.md)). The short runs above had
misled us: a restart and a last checkpoint were a quarter of their time.

## What limits the rate

We suspected the fetches, the credit windows, or one broker. It was none of them. With 16 workers, the old version kept
11.5 or more of the 12 cores busy in nearly every quarter of a second, until the last checkpoint waited for the disk.

## The bottlenecks, in turn

Nanoseconds a reading, from `perf record`. The workers were 800 to 990, the stores 90 to 120, the brokers 55 to 70.

1. **Finding state, about 115 ns to prefetch, and much of 125 in the operators.** Each key was hashed and searched for
   twice to prefetch it, and again at each use, and how far a probe goes is a branch that cannot be predicted. Now a
   batch is hashed once. Probing starts at a group of eight buckets, one cache line, which is searched with no branch.
   The place found while prefetching is kept, and a use only compares the key there. Prefetching fell to 50 to 70, the
   aggregate from 37 to about 18, and the accumulator from 31 to about 12. Prefetching for 16, 4 and 1 records at a time
   gave 150, 138 and (scaled) 164 ns for all of this, so it is 4. A missed guess costs one comparison more.
2. **JSON, about 95 ns with the records' framing; now 65 to 83.** The number of digits was another such branch. Now
   there is one for each eight digits. In a loop of its own, on a busy core: 77 ns before, and 77 after, because the
   number reader had grown too large to inline and the cursor lived in memory. As a pure function of its own it gave 62.
   Scanning names eight bytes at a time was *slower* than a byte at a time, 62 against 59: their lengths are predictable.
   On a quiet core the whole went from 45 to 33.
3. **Moving records, 60 to 90 ns.** Records went by way of the stack in odd pieces, which stalls the processor's store
   forwarding. Operators now read them where they lie, the decoder writes straight into the batch, and a merge hands its
   batch on. Writes that take turns among 30 outgoing buffers stalled too, and are now prefetched: with 16 workers,
   routing fell from 61 or 72 to between 38 and 51. With five workers in real time it did not move.
4. **The archive's buffer, about 27 ns,** when every meter closes an interval. A put missed the cache in the index, and
   writing the buffer in order missed it twice more. Puts are now indexed eight puts late, and the write prefetches.
   That costs each look-up a scan of those eight.
5. **The log read entries twice.** The index locates whole entries, a response has a size limit, and what did not fit
   was read again for the next fetch. A broker now keeps up to 16 MB of such surplus. Loopback traffic fell from 206 to
   181 bytes a reading, on a computer with other traffic. One partition may also fill a whole fetch, to ask the voters
   less often. Brokers went from about 55 to 45, and voters from 24 to 17. The stores did not clearly gain.

## What failed

- **A look-ahead for the combiner,** whose slots miss the cache. In real time, routing took 69 with it, and 76 and 84
  without; in a backlog, 51 with it, and 38 and 45 without. It was taken out. It may be worth 1% of the standard run.
- We expected most of the gain to carry over to the standard run. In its short form the workers went from 953 ns to 806
  and 808, and the cluster from 595,000 to 644,000 and 666,000 readings per CPU-second. The first of each pair is
  changes 1 to 5 alone, which left memory as it was: 3,880 and 3,881 MiB.

## What is left

**Fresh pages are the largest cost, 115 to 175 ns,** since a restarted worker must touch all of its memory anew. This
machine gives free pages back to its host, and most of that time seems to be the host's. In one run of 24 million
readings, zeroing took 8 ns, and the cluster did 1.71 million per CPU-second; just before and after, it took 117 and 87,
and the cluster did 1.3. Our guess is that a build had just freed pages which the host had not yet taken.

In the standard run's short form, the workers' 830 ns are: the kernel 130, the tariff join 89, JSON 88, combining and
routing 86, the sink 83, prefetching 79, encoding state and charges 57, lz4 and framing 50, the other operators 47,
decoding 33, and about 90 in small pieces. Half of the prefetching is a stall on the buckets' own prefetch, probably
for page tables. A smaller index might help that.
