# An idempotent producer's records were stored twice, and counted twice

**How it showed.** The stores paused for as long as librdkafka's `message.timeout.ms`. It gave one record up, and sent those whose answers it lacked again [in a new epoch](new-epoch-doubles-records.md). `jobs/stock` counted them twice.

**Cause.** No log can tell that copy from an equal, new record. Only an id can, which also covers an application that sends again. Jobs had to build that themselves, on `Expiring`, which needs event time.

**Fix.** `dedup_by(id, horizon)`, in the template and in `jobs/stock`. A record without an id is a stated limit. The expected failure in `new_epochs.rs` now asserts that both copies are kept.

| question | options | chosen |
| --- | --- | --- |
| Where do ids live? | By id, which loses the order of a key's records, and `jobs/stock` needs that. By partition, which needs no exchange, but misses a copy that lands in another. Under the record's key | Under the key, after `key_by`. By id on a plain stream, which is the same code with the id as the key |
| Which time? | Event time needs watermarks, and believes producers. The worker's clock gives other results after a replay | The log's append time, which is stored with each batch |
| How does that time reach the operator? | The job copies it into its records, and can get that wrong. The engine sends it along with every record of every job | Only for a job that asks: its sources hand on one append time at once, and `key_by` lays its exchange out only when it knows what comes next |
| When does an id expire? | When it is swept, so that results depend on barriers. When the next record with that id is judged | When it is judged. The sweep only frees memory, ten minutes behind the slowest partition |
| Apache Kafka without `LogAppendTime` | The producers' timestamps, of which one that is a year ahead would sweep all ids away | Ids are kept for ever |

The ten minutes cover a batch that got its append time and then waited for the stores. If it waits for longer, and its twin was appended within ten minutes of the horizon's end, it may count again. It was then truly stored after the horizon.

**Tests.** `testing/tests/dedup.rs`, `a_movement_that_is_stored_twice_counts_once_if_it_has_an_id` in `jobs/stock`, and the template's second test.

**Left.** Ids are in memory. Batches of 0.1.0 have their highest timestamp in place of an append time.
