# Many small requests

## The problem

A producer at Java's defaults sends a request every few milliseconds, until five are unanswered. A thousand of them with 400,000 readings a second made 60,000 to 86,000 requests and 250,000 batches.
0.1.0's brokers took 2.4 cores for that, or 39 µs a request. With [sequencing in the brokers](sequences.md) they took 4.0 to 4.2.

Some client always had five requests unanswered, so flushes followed each other without a pause. And the sooner a broker answers, the smaller the next requests are. So it used all the CPU that it could get.

## The roofline

A loop in C served 1,000 loopback connections, each with five requests of 400 bytes in 200 ms. It did nothing with them. One run, on a busy virtual machine:

| the server | µs a request |
| --- | --- |
| wakes, reads and writes for each request | 9.7 |
| writes five answers at once, as Weir did | 7.6 |
| also reads five requests at once, but is still woken by each | 7.5 |
| also sets `SO_RCVLOWAT`, and so is not woken | 2.5 |

So the wake-up is the cost, and not the two system calls. The floor for two leaders and 50,000 requests a second is about 0.13 cores, and 0.04 more to split the records.

## The design

**Rounds** (`log/src/rounds.rs`). A connection is *light* if its client sends ahead of its answers, in requests of under 8 KiB, and under 250 kB a second. From 64 of those on, the broker reads them once in a round, just before a flush.
Rounds are 0.2 ms apart for each light connection, up to one flush period. That caps the rate of requests, and the producers' batches grow to match.

Any other client is read at once, and can still start a flush at once. That flush does not speed the crowd up, because the crowd's requests are still in their sockets.

**Other cores** (`log/src/cores.rs`). Decompressing, checking and splitting a batch is a pure function. Once that takes a quarter of the broker's thread, each request of 64 KiB or more goes to an idle core as a whole.
If none of eight is idle, or a batch is faulty or expands too much, the broker's thread does it in the usual steps. So every refusal and every limit is still decided in one place.

**Tables.** The sequencer's trees, and a heap block for each stream's last five batches, were 17% of the brokers' profile, nearly all in cache misses. They are now hash tables with those batches inline.

## Options that were not built

| | why not |
| --- | --- |
| Ignore "five unanswered" when there are many clients | One heavy producer among them would get five batches in for each flush period |
| Hold answers back, so that clients send fewer requests | By Little's law, half the requests means twice the wait |
| Let the thread nap between polls | It saves wake-ups, but not the five reads, and delays each step of a flush |
| Threads that own sockets | They would add capacity, and save no CPU. Users' shares and memory are counted on one thread. More leaders already spread a crowd |
| Hand each batch to another core | A batch of 400 readings is about as much work as the two wake-ups |

## Measured

1,000 producers, 400,000 readings a second and 64 partitions, for 25 s, in single runs. **The computer was shared with compilers.** At a load average of 90 to 130, a broker waited for a processor for 50 to 85% of the time.

| build | load average | leaders | cores | of that, brokers | p99, ms | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 0.1.0 | 17 | 5 | 3.98 | 2.36 | 783 | none |
| sequencing in the brokers | 16; 20 | 5, 2, 5 | 6.05; 5.58 | 4.21; 3.95 | 8,667; 4,949 | 835,000; 69,000 |
| the first form of [the fix](bugs/many-producers-timed-out.md) | 30 | 2 | 2.55 | 1.68 | 486 | none |
| rounds, and columns | 88 | 2 | 1.54 | 1.00 | 1,932 | none |
| and hash tables, for 45 s | 125 | 2 at the start | 1.42 | | 4,397 | none |

A starved broker gets fewer and larger requests, 13,000 a second in place of 50,000. So the last two rows understate the CPU and overstate the wait, and the gains of rounds and of hash tables are not known by themselves.
The last acknowledged only 385,000 records a second.

10,000 producers got 258,000 records a second acknowledged by two brokers that had a third of a core each. One of those then closed its connections and lost its partitions. **All of this must be run again on a quiet computer.**

With large gzip batches on six connections, one broker took 5.3 million records a second on 1.3 cores, at a load average of 130.

## What is left

- A batch still costs about 4 µs, which is several times the floor. Sending answers is 14% of that, checking 9% and splitting 7%. The rest is flat, and mostly cache misses: each batch has about 900 bytes of bookkeeping in six places.
- Sockets, small requests and fetches stay on one thread.
- A flush wakes all of its connections at once. With thousands of them, the broker's beats wait behind their answers.
