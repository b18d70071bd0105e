# Attempts to break the sequencing in the brokers

A check of [the redesign](../sequences.md), its relay and its gathering of small batches, by somebody who did not write them. No acknowledged record was lost or doubled by the log. Two faults were found and mended.

## Found

**After an accepted loss, a partition refused every producer for good.** Stop a cluster, copy the voters' `meta/`, let 40 more producers write, put the copies back, and follow the runbook to `weir reincarnate`.
Every record that the old catalog names is still there, since the log's extents live for days. But its run is not: a merge replaces runs within seconds. So the table could not be opened, and new producers got
`NOT_ENOUGH_REPLICAS` for ever, as did those that are not idempotent. The design had counted on that only beyond the loss of three copies, and only for "the batches that need it".

Now a leader drops the partition's streams if all stores say that they lack what opens its table, and it has had no record since a loss was accepted. That also makes `weir reincarnate` the way out when all copies really are lost.
`a_partition_whose_sequence_numbers_are_lost_waits_until_the_loss_is_accepted` failed first.

| other options | why not |
| --- | --- |
| Drop them whenever they cannot be read | The disk may come back, and retries would be stored twice with nobody having agreed to that |
| Drop them at every accepted loss | After a clean restore, the retry of a batch that is in the backup would be stored twice |
| Keep what is readable | A stream from an older run is behind, and would take a retry for its next batch. It also needs a merge of another kind |
| Raise `forgotten_below`, so that survivors get `UNKNOWN_PRODUCER_ID` | It holds for all partitions, and for good. A gap is what the documents promise a producer that outlives a loss |

**A record with no timestamp spoilt its neighbours' timestamps, for sarama's consumers.** A gathered batch took its first record's timestamp as its base, even -1. sarama reads a negative base as the year 1, and adds the others' distances to that.
It also counts distances in nanoseconds, which hold 292 years. This is from its source: no such consumer was run. Only timestamps from 1970 to about 2248 are now gathered. A new assertion in `gathered_records_keep_...` failed first.

## Real clients

Five machines on one overloaded computer, 16 partitions, no job. Each client was idempotent, sent 2,000 or 3,000 numbered records a second, and printed each answer, which was then compared with the log.
"Pauses" and "kills" are four of each, of a broker that led. A pause took 2 to 8 s. Each row is one run.

| build | what happened | client | acknowledged | of those, lost | doubled |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | `weir restart`, moves for balance | sarama 1.46.3 | 52,337 | **380** | 0 |
| 0.1.0 | the same | kafkajs 2.2.4 | 140,584 | **100** | **325** |
| new, before the relay | the same | sarama | 50,547 | 0 | 0 |
| | | Java, librdkafka, franz-go | 148,700 each | 0 | 0 |
| new, before the relay | kills, pauses | sarama | 34,903 | 0 | 0 |
| | | Java, librdkafka, franz-go | 225,900 each | 0 | 0 |
| new | moves for balance | all five, with no error | 197,100 each | 0 | 0 |
| new | pauses, kills, `weir restart` | sarama | 58,856 | 0 | 0 |
| | | Java, franz-go, 20 of librdkafka with four codecs | 164,800 each | 0 | 0 |
| | | kafkajs | 164,838 | **234** | **281** |
| new | `weir restart`, three times | kafkajs | 113,648 | **465** | **561** |
| 0.1.0, then new | all processes killed under load, conversion, `weir restart` | Java, franz-go, 20 of librdkafka | 70,700 each | 0 | 0 |
| new, with both mends | kills, `weir restart` | sarama | 27,310 | 0 | 0 |
| | | Java, franz-go, 20 of librdkafka | 89,000 each | 0 | 0 |

Every offset that a client was given was right. Java, librdkafka and franz-go reported no error, and none of their records was out of order.

**kafkajs loses records by itself.** In the run of three restarts its requests were logged too. No broker had acknowledged any of the 465, and it had sent each of the 561 under two sequence numbers.
The relay spares it only moves for balance. A broker that stops must fail some request, so `docs/log.md` now warns of it.

**sarama fares badly, as it did with 0.1.0.** After a fault it fails 2,000 to 31,000 records, of which up to 35 were stored, and had up to two records a run out of order. Then it sends 16 to 32 a second, and had not caught up when it was stopped, 35 to 70 s after the last record.
By its source it begins a new epoch for each failed record, and sends each queued record of an older epoch as a batch of its own. It was not tried on Apache Kafka.

## Raw batches

| tried | outcome |
| --- | --- |
| 12 producers with 8 batches each on 0.1.0, all sent again after the conversion, and with other timestamps after a merge and a restart | each got its offset |
| The same across the jump of an incarnation, up to 15 batches back | each got its offset |
| Other records under all those numbers | none was acknowledged |
| The same after retention had deleted all | the last five got their offsets, and the next batch was taken. Older ones and other records got `REQUEST_TIMED_OUT` |
| On a secured cluster, two users with one producer id and the same bytes, through a former leader and directly | each had offsets of its own, and retries found them either way. A user's own relay tag was ignored |
| 100 producers on 512 partitions, started 12 times | all were served, and nothing was refused |

Wrapping sequence numbers, old disks under load, and the meeting with topics' rules were only read, and nothing was found.

## The tests that were replaced

The rules of streams moved with all their cases, and the retry after an idle time went from an expected failure to a pass. Those of the ration and of forgetting went with their mechanisms. The test of two users had no successor at first, and has one now.
One assertion has none, because it no longer holds: the second half of `a_producer_that_was_forgotten_hears_so_of_each_partition_and_no_other_does`. See the first point below.

## Left, all from reading

- In a converted cluster, a producer that is older than one that 0.1.0 forgot gets `UNKNOWN_PRODUCER_ID` if its very first batch for a partition is overtaken. librdkafka then numbers afresh what it has in doubt for other partitions.
- If one block of a run is lost everywhere but the table opens, its 128 producers are refused until they restart, and so may be others whose blocks are read with it.
- A merge of a stranded run takes in all later ones, whatever their size. So 8 MiB does not bound its memory.
- The room for streams in a broker's memory is common to all users. One user's flood can make another's new producers wait for a merge.
