# A changed source forgot the order that the job had seen

**Found by** an independent test of the fix of [U8](U8-replay-after-growth.md).

**How it showed.** Rows and their deletions lay in different partitions, and the view was right. After an upgrade that read the topic again it had no answer, and the old file did not bring it back.

| when | cause | now |
| --- | --- | --- |
| 0.2.0 had read the rows from Apache Kafka | A record of which nothing was noted counted as first read by the replay | A generation's first question is put twice. All below the first answer came before all beyond the second |
| The source was dropped, and came back | What the job had seen went with it | That state stays. It notes the topic's id, and is cleared for another |
| The source got its key in the upgrade, or 0.2.0 had read both records | Nobody had noted their order | The upgrade is refused if its check finds such a key. Otherwise the view fails and names the records, but [the old file brings the old view back](U5-retention-during-a-replay.md) |

**Rejected.** Noting the order of every topic would make each barrier of each job on Apache Kafka wait for the brokers. Refusing every such upgrade would refuse it also where each key has one partition, which is the usual case.

**The check.** No job can find an order that nobody noted: two runs that differ only in it leave the same topic and the same state. So the check reads the topic through the source's own operator (`sqljob/src/order_trial.rs`), for ten seconds or 256 MiB.
On Apache Kafka, sending a row again does not help until the source has its key, so the refusal needs a way past it: `--drop 'known order of TOPIC'`.

**Open.** The check misses a key beyond its limits. It also passes over a topic in Apache Kafka that has ever had a primary key, since the notes on that are in a state which only workers can read. Taking such a topic's order for unknown was built, and taken out: it refused sound upgrades in all three tests of those notes that were run.
Since upgrades are [staged](../staged-upgrades.md), the old view goes on serving, and `weir upgrade` ends with that error.

**Cost.** One more question in each generation. The notes on a dropped topic stay for ever. Each check of an upgrade that changes a source with a primary key takes up to ten seconds.

**Tests.** Those that begin with `without_stamps` in `crates/processing/sqljob/tests/keys.rs`, and `a_changed_source_is_refused_if_nobody_has_noted_the_order_of_a_keys_records`, which was seen to fail.
