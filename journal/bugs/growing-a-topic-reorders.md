# Adding partitions reordered a key's records

**How it showed.** 2,000 items were delivered to `jobs/stock`, the topic grew from 16 partitions to 32, and each item was sold. About a third of the sales were refused as not in stock. Nothing had failed.

**Cause.** Growth sends the job back to its last checkpoint. A key's newer records then lie in another partition than its older ones, and the job reads both at once.

**Fix.** The catalog refuses to grow a topic that the job reads, unless the job says `tolerate(topic, Hazard::Reordering)`. The check is in `AddPartitions`, which every growth passes through. The answer is
`POLICY_VIOLATION`, and names the safe way: stop the producers, let the job catch up, upgrade to a job that tolerates it, and grow.

| option | why not |
| --- | --- |
| Read new partitions only once the old ones are read up to where they ended at the growth | Keys also move between old partitions, and each producer keeps the old count until its next refresh, which is up to five minutes later |
| Allow it while the topic is empty, or the job has caught up | The same stale producers. The log cannot see that they have stopped |

**Tests.** `a_topic_that_feeds_a_job_grows_only_if_the_job_tolerates_reordering` (`log/tests/simulated/rules.rs`), and for the safe way `a_jobs_topic_grows_only_after_an_upgrade_that_tolerates_reordering` (`testing/tests/dedup.rs`).
The jobs of the tests that grow topics now say that they tolerate it.

**Left.** Apache Kafka cannot be made to refuse.
