# U5: Apache Kafka's retention passes a changed view that is catching up (open)

**Found by** an independent test of outside systems.

**How it shows.** An upgrade changes a view, and is accepted, since the topic is whole. While the view reads it again, Kafka deletes the oldest records. The job stops, as it must.
But the old file is now refused too, and the only way on turns a committed total of 30,000 into 10,000. Compaction during a replay does the same.

**Cause.** The first checkpoint after the upgrade lets go of the old view's state. Weir's own log holds the records meanwhile, and Kafka cannot be made to.

**No fix has been built.** These were weighed by reading:

- Keep the old state in the checkpoint, frozen. It is right only at the offsets of the upgrade. Partitions that have caught up go on to new records, and so do other sources, so all would have to wait for the whole replay.
- Take no checkpoint until the replay is over. Nothing would commit for as long, and each crash would begin it again.
- Keep the old nodes in the new plan, and feed them until the new view is whole. Going back then finds them kept, and fills the view from their state. This looks right.
  It needs a plan with nodes that no view owns, and a way to retire them without another upgrade. A changed source also needs two decoders of one topic.

**Test.** `a_changed_view_can_be_changed_back_if_its_records_expire_while_it_catches_up` in `crates/processing/sqljob/tests/replays.rs` is expected to fail.
