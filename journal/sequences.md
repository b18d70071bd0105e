# Sequence numbers leave Raft

## The problem

The catalog was the sequencer ([log.md](log.md)). Each batch was 26 bytes of a command that five voters applied, and each pair of producer and partition 70 bytes of every snapshot. So it had to ration pairs, and forget them.

- **The ration shut the log.** Five restarts of 100 producers on 512 partitions used a user's 250,000 pairs up. New producers were then refused for a day, under "All is well".
- **Forgetting doubled records.** A retry that came after a day was stored again ([A33](bugs/A33-clock-jumps-and-stopped-time.md)).
- **Small batches cost the voters.** With 1,000 producers at Java's defaults, Raft carried 7.5 MB/s.

## The design

How far each producer has got in a partition follows from that partition's records, and from nothing else. So the partition's end names that state exactly.

1. The leader decides on each batch from a table in its memory, and sends the catalog one range for each partition, with the end that its table has.
2. The catalog takes a range only if the partition still ends there. No batch is answered before that, not even with a refusal: those send an empty range. Only [a retry of what is already committed](bugs/retries-waited-for-a-flush.md) is answered at once.
3. Each piece of a range begins with a *note* of whose batches it has, at 10 bytes for each. So sequence numbers commit with their records, in the same write.
4. Every 5 s, off the path of writes, the leader merges notes into sorted *runs* on the stores. The catalog lists each partition's unmerged notes and its runs, and keeps their extents alive.
5. A new leader reads the notes and the runs' directories. It looks any other producer up in one block of each run that may have it, and only that producer waits.

There is no lease to grant, renew or wait for. A paused broker, a delayed command, two brokers that both think they lead, and an end that [jumps](incarnations.md) all fail the one comparison.
A broker whose range is refused reads its table again and decides again, so its clients notice nothing. Old disks are the stores' and the voters' problem, as before: the catalog's state is one point in time, with all that it refers to.

A partition with up to eight recent producers keeps them in the catalog, so a few tuned producers never cause a run. That is also where the conversion puts all that 0.1.0 knew, until the leader's first merge.

| in the catalog, for each partition | at most |
| --- | --- |
| notes | one for each flush of the last 5 s, and about 128 |
| streams kept inline | 8 |
| runs | about 14 below 8 MiB, whose sizes double; then one for each 4 to 8 MiB, which is some 100,000 to 500,000 producers |

The last row is the one thing that grows with the number of producers, by 30 bytes for each such run. It is the price of bounding a merge's memory.

## Options

None of these was built. They were weighed on paper.

| | why not |
| --- | --- |
| A lease with an epoch for each partition | It says who may write, but not that the writer's table is current. The end says both, and is in the catalog already |
| Rebuild the table from the batches' headers, as Apache Kafka does | A new leader would read all records since the last snapshot, which is 150 MB for 5 s at 30 MB/s. The headers name no user, retention would have to wait for snapshots, and batches could never be gathered or turned into columns |
| Notes in extents of their own | Nothing of them would stay in the log. But each flush would be two writes, and a flush's cost is mostly its count of messages and syncs |
| One whole snapshot of each partition's producers | With 100,000 idle producers and one busy one, it writes 5 MB to note one batch |
| Forget producers after the retention, or after 35 days | Forgetting needs a clock, a second answer for "your first batch is only late", and leaves A33 open. Never forgetting takes 50 bytes a pair: 5,000 producers on 512 partitions that restart weekly add 128 MB a week |
| Keep the notes' checksums for minutes in the runs, for retries from far back | It writes each batch's 10 bytes several times over. The notes are in the log anyway, so [the search](bugs/new-records-called-duplicates.md) reads them there |

## Small batches

With the producers named in notes, a stored batch need not be the one that was sent. So neighbouring batches of under 4 KiB become one batch (`log/src/chunk.rs`), unless that would be no smaller.
At first it was always lz4. But kafkajs and kafka-python cannot read that without a further package, so it is lz4 only if one of its parts was.
A thousand readings from 100 producers, each in an lz4 batch of its own, take 39,473 bytes with their note. As one lz4 batch they take 31,444. So a small batch still costs 8 bytes more to keep, until recoding drops the notes. A consumer gets no notes.

## For what comes next

The sequencer sees a batch as a count of records and a claim, and the catalog sees a piece as bytes. Neither looks at records, so pieces can hold columns. Recoding sealed log may drop notes that have been merged:
only a retry from over five batches back needs them, and it is then told that its outcome is unknown. Tables share nothing between partitions, so partitions can be divided among threads.

## How it is checked

`log/src/sequencer/model.rs` tries every order of eight steps of a broker and its rivals, on the real tables, formats and catalog commands, with no check of who leads. Each answer must be the one that the whole log calls for.
That is 51,841 states. It catches ten planted bugs. Without the bound on steps, and with three merges in place of two, it had not finished after ten minutes.

The log's storm and the whole-system seeds draw brokers that merge every 200 or 500 ms and keep next to nothing in memory. `log/tests/simulated/many_producers.rs` has the scripted cases.

On real processes, 100 producers on 512 partitions were restarted twelve times, at 80,000 records a second. 0.1.0 refused some at the fifth start. Now all twelve are served.

## What it costs, and what is left

- A partition's first write after a move waits for one query and up to two rounds of reads. A producer's first batch at a broker waits for a query, to see that its id was given out.
- Writes now depend on old bytes. If every copy of a note or a run is lost, which is beyond the faults that Weir rides out, the partition refuses the batches that need it, until [`weir reincarnate` gives it up](bugs/attempts-on-sequences.md).
- Sequence numbers are never deleted, so a flood of producers leaves its 15 to 50 bytes a pair on the stores.
- Each producer id is still one command, though it takes no room.
- 0.1.0 knew which of its older producers it had not forgotten. Now any that is older than a forgotten one may be. If such a producer's very first batch for a partition is overtaken, it gets `UNKNOWN_PRODUCER_ID`, and not a gap.

## Measured with many producers

1,000 producers that behave as Java's does by default sent 400,000 readings a second to 64 partitions for 45 s. Three runs of each build, in turn, on a quiet computer of 32 cores:

| | 0.1.0 | this design, at `8dbccb5f` |
| --- | --- | --- |
| cores | 3.43; 4.86; 4.15 | 5.81; 4.48; 5.02 |
| acknowledgements, p99, ms | 722; 617; 1,033 | 5,078; 5,649; 5,655 |
| refused, with errors that clients retry | most of the first run, as `NOT_LEADER`; none; none | 143,714; 6,141; 24,545, as `NOT_ENOUGH_REPLICAS` or `REQUEST_TIMED_OUT` |

We blamed the reading and merging of sequence numbers, wrongly. Gathered batches made the load look light, the leaders moved, and [relayed requests timed out](bugs/many-producers-timed-out.md).

The CPU rose for another reason. Raft had been the brake: the voters' share fell from 0.86 cores to 0.5, flushes came sooner, and so the producers sent 86,000 requests a second in place of 60,000.
[Reading them in rounds](small-requests.md) is the brake now. The voters then take 0.12 cores. Deciding on batches was 17% of the brokers' profile, and merging under 1%.
