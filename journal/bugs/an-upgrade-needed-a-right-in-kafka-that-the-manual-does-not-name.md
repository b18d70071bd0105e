# An upgrade needed a right in Kafka that the manual does not name

**Found by** an independent test with Apache Kafka and its ACLs, at `2c403a07`.

**How it showed.** No reader could be added to a view that an upgrade of 0.3.0 had built, although its topic had every record. The refusal said to grant `Read`, which the job had.

**Cause.** `Topic::is_intact` asks whether the topic is set for compaction, and failed if Kafka refused to say. That takes `DescribeConfigs`, which `Read` does not imply.

| considered | why not |
| --- | --- |
| Name the right in the manual | A job with the documented rights would still be refused |
| Take a refusal for "compacted", as the older trial does | The same, with a false reason |
| **Do without the settings** | |

The last was unsafe while the search for gaps was a timed trial. It now reads the whole topic, and a topic that has every record now had them when the view was built.

**Fix.** A refusal to describe the settings leaves the answer to the search. Any other error still fails the upgrade.

**Cost.** For such a user, a compacted topic is read up to its first gap, where the settings would have refused it at once.

**Test.** `the_right_to_read_is_enough_to_find_a_topic_intact` in `testing/tests/sources/security.rs`.
