# V170: Java's clients stalled after the restore of a topic that was made again

**Found by** an independent test of [V81's fix](V81-a-position-outlived-its-topic.md), which caused it.

**How it showed.** A topic was made again before a backup, and once more after it. After a restore at the same addresses, Java 4.1's running producer got no acknowledgement, and its group's member no records.

**Cause.** The epoch in such a topic's metadata was its partition's id, which a restore takes back. Java ignores metadata whose epoch has gone back.

| option | judgement |
| --- | --- |
| announce no epochs | Brings back V81's silent skipping, which is worse |
| announce none for topics from before the restore | The next topic of that name may still get a lower one than the lost one had. Not built |
| let all epochs jump | A position in the restored topic would pass for a former topic's, and be sent to 0. Not built |
| **let only those in metadata jump** | Chosen. In Kafka too, a leader's epoch may be above those of its batches |

**Fix.** Metadata adds the number of the latest incarnation that followed a loss, divided by 4,096.

**Cost.** One query in a broker's run, once a topic was made again. No format changes.

**Limits,** by arithmetic and not tried. A stride covers 244,000 partitions made after the backup. The least room between two restores of one backup covers 244, and grows by one every 4 s after 17 minutes.
A cluster that is founded anew at the same addresses has no jump. In those cases Java's clients may still need a restart.

**Test.** `a_restore_takes_no_announced_epoch_back` in `log/tests/simulated/outliving.rs`.
On three machines, the producer had 0 acknowledgements in 40 s before the fix, and went on in both runs with it. So did the consumers of Java, librdkafka, kafka-python and franz-go.
