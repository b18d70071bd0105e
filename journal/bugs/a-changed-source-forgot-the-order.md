# A changed source forgot the order that the job had seen

**Found by** an independent test of the fix of [U8](U8-replay-after-growth.md).

**How it showed.** Rows and their deletions lay in different partitions, and the view was right. After an upgrade that read the topic again it had no answer, and the old file did not bring it back.

| when | cause | now |
| --- | --- | --- |
| 0.2.0 had read the rows from Apache Kafka | A record of which nothing was noted counted as first read by the replay | A generation's first question is put twice. All below the first answer came before all beyond the second |
| The source was dropped, and came back | What the job had seen went with it | That state stays. It notes the topic's id, and is cleared for another |
| The source got its key in the upgrade, or 0.2.0 had read both records | Nobody had noted their order | The view still fails and names the records, but [the old file brings the old view back](U5-retention-during-a-replay.md) |

**Rejected.** Noting the order of every topic would make each barrier of each job on Apache Kafka wait for the brokers. Refusing the upgrade would refuse it also where each key has one partition, which is the usual case.

**Cost.** One more question in each generation. The notes on a dropped topic stay for ever.

**Tests.** The last two in `crates/processing/sqljob/tests/keys.rs`.
