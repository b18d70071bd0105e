# T13: after a crash, a partition that had had records went idle

**Found by** an independent test of the engine.

**How it showed.** A producer whose clock was 5 s fast sent ten records, and was cut off for 80 s. A worker was killed meanwhile, and the next 100 records were late.

**Cause.** Records that are ahead of the log's time move nothing at first. Only `ahead_since` showed that they had come, and it had `serde(skip)`. A crash also restarted the minute after which such records are followed.

**Options.** A new field in `Progress` changes the state's layout, so no older checkpoint would fit. A new number for the manifest would bar every job from going back to a program of 0.2.0, billing too.

**Fix.** `engine/src/time/partition.rs` has all that is kept of a partition. What 0.2.0 lacked follows the old description, and only for partitions in which it says anything.

**Cost.** A program of 0.2.0 cannot restore a checkpoint that has such a partition. What a checkpoint of 0.2.0 has forgotten stays forgotten.

**Tests.** `a_partition_whose_records_were_all_ahead_is_waited_for_after_a_recovery` in `testing/tests/event_time/idleness.rs`, and the test in `partition.rs`, which restores after every record.

## All else that the engine does not save

| | why no result rests on it |
| --- | --- |
| `Partition::news` | Each barrier takes it before the snapshot |
| `Quiet` | Waits begin anew, which only makes the watermark wait longer. Whether a marked partition is silent [is saved](T16-idle-partition-is-not-woken.md) |
| `Manifest::jumps_to`, `holdups`, `seen` | The first comes from the catalog at each recovery. The others go to the status and the decision |
| `Layout::leeway`, `first_sight` | They describe the running program |
| Those in `Settings` and `exchange/shipment.rs` | They are not parts of a checkpoint |
| A source's last append times, and its `ReadingClock` | Without them no id expires |

The coordinator reads the wall clock only for its reports. A worker reads it in place of append times that a source lacks, as the manual says, which can only hold the watermark back.
An import reads it to [add a horizon](T15-repeats-after-an-import.md) for a source with times of its own.
