# The log: a sequencer in the catalog, and an index that leaves it

## The problem

Hold 400,000 readings a second on 128 partitions, synced on three machines, with p99 acknowledgement under 250 ms. Three
Apache Kafka brokers, which sync nothing, take 1.0-1.25 cores for that. The aim was 0.25 for brokers, stores and voters.

## Brokers own nothing

(Sequence numbers [have since left the catalog](sequences.md).)

A broker writes one chunk for all its partitions, and one catalog command checks sequence numbers and gives out offsets.
Failover is then a change of routing, and repair and old disks are the store's and the voters' problem, solved once. The
price is two syncs in series, and that every voter applies every batch (about 5% of the voters' time, by `perf`).

Any broker could safely take any write. We still refuse one that is not from the leader, for the readers' sake: a leader
then knows its partitions' ends from its own replies, and a waiting consumer costs no query and no watch.

## The index

The plan was a row per flush in the catalog until its extent is sealed, then a summary per extent. By our estimate that
is 185 MB for a week of 1,024 partitions, in memory and in every Raft snapshot, and it needs somebody to adopt a dead
broker's extents. We did not build it.

Instead each partition has a B-tree that grows on the right, and the catalog keeps only that edge. The reply to a flush
hands back any 128 entries of one level. They ride in the next flush, and one entry replaces them. There is no background
task and no extra message, and if the broker dies the next one is asked for the same page.

Three weeks of 1,024 partitions, with a flush every 10 s, peaked at 4.4, 5.1 and 5.4 MB of encoded catalog in the three
weeks. (The test now flushes once a minute, since that run took 61 s.) A real week has one level more. What still grows
with the retained bytes is a row for each 256 MB extent.

Retention by reading the index would have needed I/O and a broker to do it. So the catalog notes every partition's end
about 128 times per retention period, and cuts the whole log at such a mark. The cost: retention is the same for all
topics, and one hold keeps them all. It runs on a clock that gains at most a minute a tick. On the leader's wall clock,
one leap forward would delete a week, and make the catalog forget producers, whose retries would become duplicates.

## What it costs

`cargo bench -p weir-cli --bench log`: the `kelvane` workload at 400,000 readings a second on 128 partitions, five
machines on one computer, lz4, 50 ms linger, five consumers keeping up, 30 s measured. Delay counts from when the first
record of a batch was due. **The 32-core computer was shared, at a load of 40-65**, so each row is noisy, and each is one run.

| flushes | producers | log | store | meta | all, in cores | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 ms after the last | 2 | 0.155 | 0.117 | 0.085 | 0.357 | 144 | 1,189 |
| the same, under `perf` | 2 | 0.174 | 0.138 | 0.115 | 0.428 | 141 | 262 |
| on multiples of 125 ms | 2 | 0.121 | 0.068 | 0.062 | 0.252 | 158 | 230 |
| the same, under `perf`, 20 s | 2 | 0.135 | 0.079 | 0.070 | 0.284 | 159 | 235 |
| the same, beside other tests | 4 | 0.145 | 0.067 | 0.062 | 0.275 | 157 | 225 |

On an idle machine, with no consumers and two leading brokers, it later took 0.14 cores
([cost-of-durability.md](cost-of-durability.md)). In the runs above we were at the aim, not under it. The stores' disk code and the voters also changed between the second row and the
third, so the gain is not the beat's alone. We did not find the cause of the first row's 1.2 s.

We expected validation to dominate. Decompressing and parsing every record is only 12-17% of a broker's time. Half of it,
and three quarters of a store's, was the kernel, and the largest part of that was waking up. So the lever is fewer flushes,
and flushes at the same instant on all brokers. The p99 limit stops us at 125 ms. Another 4% of a broker was a binary
search through batch headers, which missed the cache at each step.

A fixed beat would hold a client that waits for each answer to 8 records a second. So a flush starts at once when a
connection has five requests unanswered, or has three times in a row sent within 15 ms of an answer.

Replay from the stores ran at 14-24 million readings a second, for 120-180 ns of CPU each, from files written a moment
before. The disks take 120 bytes a reading, for three copies.

## Losing a machine

Until every partition acknowledges a new record, on real processes (`cargo test -p weir-cli --test log`, 20 faults a run):

| fault | first run | later run |
| --- | --- | --- |
| killed, wiped or restored | 1.0-1.2 s, and three of 4.2-4.5 s | 1.1-1.3 s, and four of 4.2-4.5 s |
| paused | 3.2-3.3 s | 1.7-1.9 s |

The simulator reproduces the 4 s cases (4.0-5.4 s, against 0.9-1.0 s) when the machine also held the voters' leader: a new
leader gave every session 3 s to find it (now 1 s: see [cost-of-durability.md](cost-of-durability.md)).
A silent leader's machine took 6.3 s there, because the producer timed out
before the broker was marked down, went back to it, and waited again. The client now keeps asking for leaders for 4 s
after any failure.

## What the tests found

- A broker that is cut off must close its clients' connections. It took over 4 s when its machine held the voters' leader,
  which goes on answering beats for up to 1.5 s. We cut the broker's limit from 3 s to 2 s. That broke the test that a
  timed-out write gets a retriable error, as the connection now closed first. So the broker answers, and then closes.
- Random faults catch four planted bugs: no deduplication, acknowledging early and ignoring holds at seed 0, and allowing a
  gap in sequence numbers only at seed 43.

## Where we differ from Apache Kafka on purpose

- Kafka accepts any first sequence number from a producer that it has not seen on a partition. If the first batch is only
  late, that reorders. We require 0.
- Kafka calls a repeat that is older than its last five batches "out of order", and Java then sends it again under a new
  epoch. A stream has no gaps, so we know that it is a duplicate, and say so.

Both come from our knowledge of Kafka's code, not from experiments on it.

## When leaders move

While the load is light two brokers lead all partitions, which costs less than five doing so. `weir status` marks them.
Within about a second of the load's passing `busy_broker_mib`, or two of a broker's link to the stores being busy, all brokers
take equal shares. They keep them until the load has been light for 6 s, or for up to 384 s if it comes in bursts.

A broker runs on one core. Once checking requests of 64 KiB or more takes a quarter of that, it uses up to eight more for them.

Such a move fails no write, and nor does a partition's return to a broker that has come back. The former leader passes a producer's batches on until the producer next asks who leads,
which Java's client does every five minutes. Consumers get one retriable `NOT_LEADER_OR_FOLLOWER`. So do producers when a broker is drained, restarted or found slow.
