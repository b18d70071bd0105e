# A drop excused records that expired later

**Found by** an independent test of clients and connectors.

**How it showed.** After `--drop 'expired records of plans'`, Apache Kafka deleted more records during the replay. The job skipped them, and 1,000 deleted rows were back for good.

**Cause.** The drop was in the plan, and each generation's readers asked anew where the topic began.

| option | verdict |
| --- | --- |
| Skip only while a partition has no position | A barrier may come before the answer, and a crash after it would then stop the job |
| Put the offsets in the plan | A new format, and they are stale by the time the job runs |
| The coordinator notes them in the checkpoint, as it spends the drop | Chosen |

**Fix.** The note `excused start of TOPIC` (`engine/src/resuming.rs`). A replay begins there, and any later expiry stops it. The same drop in a further upgrade accepts that hole too.

**Cost.** One note, and no new format. A replay that falls behind Kafka's retention now stops.

`--drop 'compacted records'` had the same fault: see [V90](V90-a-drop-excused-a-later-compaction.md).

**Test.** `a_drop_of_expired_records_excuses_none_that_expire_during_the_replay` in `sqljob/tests/replays.rs`.
