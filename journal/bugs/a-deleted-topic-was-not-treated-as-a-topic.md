# A deleted topic that was kept was not treated as a topic

**Found by** an independent test of the log, and one of the operator's tools, at `2c403a07`.

**How it showed.** In three ways, each with no fault.

- A consumer that picks its own partitions restarted while its topic was deleted. It was told that its group had no offset. After `weir topic undelete` it went by `auto.offset.reset`, skipped ten records, and committed past them.
- `weir set retention 5s` without `--delete` emptied a deleted topic of 1,000 records, and said nothing.
- A hold had released one partition. After the topic's return it needed all of that partition again, which stopped retention for every topic.

**Cause.** The trash was added beside the layout, and code that asked "which topics are there?" went on asking the layout. The cut of retention had been taught about the trash, but not the forecast of that cut. The copy of the groups' offsets was made with an iterator that hides releases.

**Fix.**

- `Log::under_retention` is the one list of what retention cuts, and both the cut and its forecast use it.
- From cluster version 4 the trash keeps a group's offsets whole.
- `OffsetFetch` for a name that no topic has asks `TrashedOffsets`, which goes by the same rule as the return does.

| for that request, by reasoning | verdict |
| --- | --- |
| Always a retriable error | Clients then wait with all their other partitions too, for up to a day |
| The offset in the topic that was deleted last | The manual's own steps delete a newer namesake and bring the older topic back. The consumer would then be beyond all of its records |
| The lowest offset in any deleted topic of the name | This was the first fix, and an independent test broke it. If the later topic comes back and has lost its first record, that offset is out of range, and the consumer goes to the end |
| **The offset if one deleted topic has had the name, and a retriable error if several have** | No one number is right for several. It is `UNSTABLE_OFFSET_COMMIT`, or `COORDINATOR_LOAD_IN_PROGRESS` in versions that lack that |

**Two more of the kind,** found by looking for it:

- The broker read the offsets, which go by partitions' ids, and then the layout. If the topic came back in between, it again answered that there was none. It now repeats both until the layout has stood still around them.
- A job asks only once for a name to be kept for ever. A topic that was in the trash just then came back with the cluster's retention. From version 4 it gets what the job has asked for.

**Cost.** One more query to the voters for an `OffsetFetch` that names a missing topic, and one more round when the layout changes meanwhile. A tool that names a deleted topic's partitions now sees the offsets for as long as that topic is kept.

**Tests.** `log/tests/trash.rs` in the catalog, and `undeleted.rs` in the log's simulated tests.
