# Retention for each topic, compaction, and Kafka's tools

## The problem

18 of the 36 Kafka cases in `checks/clients` failed. No tool could show a consumer's lag, and Streams, MirrorMaker and distributed Connect could not start, since they create compacted topics.
Most of that was missing requests. The hard part is that a flush puts all of a broker's partitions in one extent, and the catalog does not know which. So one topic that is kept for ever would keep the whole log.

## Options

Only the last was built. The others were weighed on paper.

| | why not |
| --- | --- |
| Extents for each kind of retention, from the flush on | A flush becomes several writes, and its cost is mostly its count of syncs and messages. A retention that is raised later still finds its records in the wrong extents |
| Count, for each extent, which topics it has | Nothing is copied, but one contract a minute keeps every extent of readings: 110 GB for each billion |
| Accept `cleanup.policy=compact`, and keep everything | Correct for readers, and as bad for the disk as the row above |
| **Copy what must outlast the shared extents** | It writes those records twice. But compaction needs the same copy, and so does coding old log more tightly |

## The design

A partition's oldest part is a list of *segments*. Each is an extent with pieces and one page of the index, so readers use the code that they had. The leader writes a segment, and one command swaps it in.
That command checks a version, so a leader that was paused changes nothing. It also checks the holds again, so a hold that is made during a compaction is not passed.
The cluster's retention frees a shared extent only when every topic has either expired or copied what it had there.

- A page can lie across the end of what was rewritten. Its entry is then cut, and readers drop its children that end before the cut. So no page is ever written again.
- A new segment takes in the last ones if they are at most twice its size. Sizes double up to 32 MiB, and a slow topic has a few segments after years, not one for each copy.
- The first plan was to copy only when the shared extents are due. But an operator with full disks shortens the retention, and then no copy could be written to free them. So a topic that is sure to outlast them copies early.
- Compaction holds whole keys, up to 64 MiB, and ends the pass sooner if there are more. Apache Kafka holds hashes, and can drop a record for another key's.
- A tombstone's time starts when a whole pass has covered it. Timing it by its batch failed on paper: survivors are gathered into new batches, which would keep it young for ever.

Partition ids are never given out twice. Brokers' memory, groups' offsets and commands in flight all go by id, so none of them can take a new topic for the deleted one of its name.
The price is that deleted partitions count towards the limit of 100,000.

## Static members

A static member that restarts gets its partitions back without a new round. Apache Kafka does that even if its topics have changed. Here a change of topics, or any new partition, starts a round, since otherwise nobody would read those.

## Telling clients at once

librdkafka asks for a transaction's coordinator again after every error but a refused authorization, and Java hides the message of just that one. So the code depends on the version of the request.

## What is left

A shorter retention frees no disk before the cluster's does. It will once all old log is written again by partition.
