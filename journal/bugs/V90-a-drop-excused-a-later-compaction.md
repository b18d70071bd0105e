# A drop excused records that were compacted later

**Found by** reading the code for [V45](V45-a-drop-excused-a-later-expiry.md).

**How it showed.** An upgrade gave `--drop 'compacted records of t'` for 20 records. Apache Kafka compacted 60,000 more while the new view caught up, and the job passed them in silence.

**Cause.** The drop excused a range of offsets, and a gap does not say when it arose. A job in Rust that was given the drop after an outage had the same range. Weir's own log compacts no topic that the job reads.

| option | verdict |
| --- | --- |
| List the gaps at the upgrade | There may be millions, in every checkpoint |
| Count them in the upgrade's check | That has a minute |
| One count for each partition, compared at the end | Enough for a replay. A job that reads on commits before the end, and a crash needs a running count, for which 0.2.0's fingerprints have no place |
| The coordinator counts them in about 1,000 blocks, as it spends the drop | Chosen |

**Fix.** `weir/src/log/census.rs`, and the note `census of TOPIC`. No record comes back, so a block that lacks as many records lacks the same. At its first gap in a block, a reader counts the block again. It keeps the list of the gaps that it finds, and passes no others.
So it needs no saved count, and what was compacted before it got to the block stops it before it passes any. No block reaches across the end of a replay, so no view appears with a later loss.

At first the reader only went on counting. If the cleaner struck inside the block being read, the count ran over only at a later gap, and epochs had passed the new one by then.

**Limits.** What goes between the command and the census counts as given up: nothing can tell those apart.
A new source still takes a topic as it finds it, since stopping would refuse any new job on a busy compacted topic.

**Cost.** Only with that drop, on Apache Kafka. The whole job waits while the coordinator fetches the topic once, and readers fetch blocks with gaps twice. A reader holds some two bytes for each gap of one block of each partition. Checkpoints are up to some 50 kB larger, until the first recovery after the reading.
A census of over ten seconds looks like a stalled coordinator, so others begin it again, each with twice the patience.
A replay stops whenever the cleaner overtakes it. The same drop lets it go on where it is.

**Test.** `a_drop_of_compacted_records_excuses_none_that_are_compacted_while_the_view_catches_up` in `cli/tests/kafka_losses.rs`. Without the fix, the job did not stop.
Beside it, `no_epoch_passes_a_record_that_is_compacted_in_the_block_of_the_census_that_the_job_is_reading` is for the list. Without that, an epoch had passed two records where one was given up.
