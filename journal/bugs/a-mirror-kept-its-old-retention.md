# MirrorMaker could change no setting, so a mirror deleted what its source kept

**Found by** an independent test with Apache Kafka's own tools.

**How it showed.** A source topic went from an hour's retention to none, and its mirror in Weir kept the hour. Only a warning in MirrorMaker's log said so. One setting that Weir lacked on a new topic stopped all mirroring.

**Cause.** MirrorMaker sends one change for each topic, which sets what the source has set and deletes all else. Weir refused the deletion of a name that it did not know, and with it the whole change.
That refusal hid a second fault: deleting `retention.ms` took a job's `keep_for_ever` away, which only [`AlterConfigs`](old-alter-configs-drops-retention.md) had been kept from. So that was fixed first.

**Fix.** A deleted setting returns to what the job has set, by one function for both requests. The broker applies it, and from cluster version 3 the catalog does too, since the job may start in between.
Deleting an unknown name does nothing. The rule for values was "honoured, or invisible". It is now "ignoring it cannot change a result", because a refusal is not safe either: it takes the retention beside it along.

| settings | now | why |
| --- | --- | --- |
| of files, flushes, compression, throttles, tiers and elections | kept and shown, without effect | Consumers get the same records |
| a `max.message.bytes` or `message.timestamp.after.max.ms` above Weir's own limit | taken, and Weir's limit holds too | The producer of such a record is told. To honour the second would let future timestamps into a topic that a job may read later |
| `LogAppendTime`, a tighter bound on timestamps, a `max.compaction.lag.ms`, over three replicas in sync, an unknown name | refused | Readers would see other records or times than were asked for, or the name is mistyped |

Taking the good part of a change and refusing the rest was rejected. Kafka's answer has one error for a topic, and its clients take that to mean that nothing changed.

**Left.** A source topic with one of the refused values still cannot be mirrored until MirrorMaker's `config.properties.exclude` names that setting.

**Tests.** `what_a_mirror_sets_and_deletes_is_taken_and_lets_no_more_in` in `log/tests/simulated/topics.rs`, and two on deleted retentions in `rules.rs` beside it.
