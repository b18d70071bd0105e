# An independent attempt to break columns, segments, output topics and rounds

Somebody who had written none of it read the code, and tried the likeliest faults.

## What broke

- [A retry was refused once its records had been copied](bugs/retries-of-copied-records-were-refused.md), which could double them.
- [A deleted value was served from memory](bugs/deleted-values-were-served-from-memory.md) after its tombstone had gone.
- [`weir up` did not return](bugs/a-job-without-a-ledger-never-came-up.md) for a job that writes only to topics.
- [Half a request held up everybody's flush](bugs/half-a-request-held-up-every-flush.md).

## What held

| | what was tried |
| --- | --- |
| Columns, on real processes | librdkafka sent 181,000 records in five codecs and a mix of them: odd numbers and escapes, tokens that change the structure, up to 70 shapes, sizes around 8 and 64 KiB, null and empty parts, timestamps 31 years apart. librdkafka, Java, franz-go, sarama and kafka-go read all of them, and kafkajs and kafka-python those with gzip or no codec. All got the same bytes, timestamps and offsets. With kafka-go, null was not told from empty |
| Verdicts from columns | `tokens.rs` and `flat.rs` were read against what `serde_json` does. No difference was found. No new inputs were run |
| Compaction, on real processes | The same clients read six compacted topics after a restart, and `log.TOPIC` two. Each got exactly the survivors |
| A job over segments, on real processes | Billing's topics were kept for ever, and the cluster's log for 8 s. The job was paused under load, and the brokers killed. `weir verify` found every bill right |
| Output to topics, on real processes | 191,200 counts, with checkpoints every 250 ms, through two upgrades that changed the topic, and kills of workers, coordinators, brokers, a store and a voter. The input was then deleted up to the job's very offset, and the job killed. A live consumer and a late one each got every count once, in order within each topic |
| A jump in offsets | Three jumps, with copying or compaction between them: now a test in `log/tests/simulated/rewriting.rs` |
| The sink's `make_room` | With power cuts in between: now a test in `testing/tests/sinks/topics.rs`. The sink does not allow overlapping checkpoints |
| Static members, the relay, other cores, a flush that confirms the layout | Read only. No fault was found |

## What is left

- One request of 30 MiB in 12,700 small gzip batches kept a broker from answering for 0.7 s, since a flush splits those without a pause. It lost no connection. A flush now gives up the thread between pieces of 256 KiB. Other producers still wait for that flush.
- By reading: if all copies of a record are lost in a topic with its own retention, its copy never succeeds, and the cluster's retention waits for that. Only the broker's log says so. Deleting those records ends it.
- By reading: one task stores the index pages of output topics and rewrites segments. During a long rewrite, those entries pile up in the catalog.
- Not tried: output topics across a restore, rounds over TLS, and 10,000 producers.
