# librdkafka at its defaults was counted twice

**How it showed.** A librdkafka producer with no settings fed `jobs/stock` while machines were killed. The stock was higher than the number of deliveries, under "All is well".
The first example of `docs/log.md` was such a producer.

**Cause.** librdkafka is not idempotent by default, and retries a request whose answer it lacks. The log cannot tell that retry from a new record.

**Fix.** A topic that the job reads takes only idempotent producers, unless the job says `tolerate(topic, Hazard::Repeats)`. Billing does, since it rejects a repeat as `duplicate` or `overlap`.
The rule is one of a topic's [rules](../topic-rules.md). The answer is `INVALID_RECORD` with a message that begins with the setting to change, and `weir status` counts it.

| option | why not |
| --- | --- |
| `dedup_by` lifts the rule by itself | Its ids are optional, so `jobs/stock` would again count a record without one twice |
| `POLICY_VIOLATION` | No client expects it for a write. `INVALID_RECORD` is what Apache Kafka answers when a topic's rule refuses a record, as with a compacted topic and no key |
| Refuse on all topics | Nobody counts the records of the others, and every `kcat -P` would break |

**Tests.** `a_topic_that_feeds_a_job_takes_only_idempotent_producers_unless_the_job_tolerates_repeats` (`log/tests/simulated/rules.rs`), and with real processes
`kcat_is_refused_by_a_jobs_topic_until_it_is_idempotent_and_the_status_says_so`, which also shows the safe way.

**Left.** Records that a topic took before any job read it are not checked. Apache Kafka cannot be made to refuse.
