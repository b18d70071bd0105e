# A jump of Apache Kafka's clock made `dedup_by` count a repeat

**How it showed.** It was left over from [the same fault in Weir's own log](a-jump-of-the-clocks-forgot-ids.md). With `LogAppendTime`, one batch from a year ahead let all ids expire.

**Cause.** Weir believed the brokers' times. In stored records, a jump looks just like a silence.

**Options.** They were weighed by reasoning. Only the last was built.

| option | why not |
| --- | --- |
| keep ids for ever, as without `LogAppendTime` | state would grow without bound |
| believe Kafka only as far as the cluster's own time has come | a jump while the job is down passes unseen |
| let the time of reading stand for the time of appending | a repeat that waits in the topic through a long outage would count |
| **bound the append time from both sides** | chosen |

**Fix.** `engine/src/time/reading.rs`. A record was appended before it was read, and after its partition was last seen at its end. An id gets the time at which it was read, and expires once
*every* partition has been at its end a horizon and ten minutes after that. Until then each copy is a repeat. Both times are the cluster's running time, so Kafka's clock plays no part.
Topics without `LogAppendTime`, which is Kafka's default, gain too: their ids used to be kept for ever.

A first idea was to look for the ends only at barriers. With many busy partitions they are never all there at once, so each reader also looks when it has nothing to do, once a second at most.

**What it costs.** On Kafka the horizon is a minimum. An id that is rightly used again is dropped if the job has not yet forgotten it, as when it reads both uses in one backlog. A job that never catches up forgets nothing.

**Tests.** `on_apache_kafka_neither_a_jump_of_its_clock_nor_a_late_reading_makes_a_repeat_count_and_ids_still_expire` has the old rule as a planted bug. The simulated log stands in for Kafka there; no real broker's clock was set.
`an_id_outlives_barriers_until_the_end_of_a_long_horizon` catches an expiry that leaves the horizon out. The ten minutes had hidden that from all other tests.
