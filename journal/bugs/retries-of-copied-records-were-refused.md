# A retry was refused once its records had been copied to a segment

**How it showed.** By reading, and then in the simulator. A stored batch was sent again after its topic's records had been copied or compacted, and was treated as out of order.
Java's client and librdkafka send such a batch once more in a new epoch, so a job would count its records twice.

It took a topic with a retention of its own, and a retry that its checksum does not identify: one behind five later batches, or one with new timestamps.
A copy comes after five minutes at the earliest, unless the cluster's `retention` or `retention_mib` makes it due sooner.

**Cause.** Only a piece's note says how its records were sent, and a segment had no notes. A segment could also put the parts of one large batch into several pieces, where the comparison reads one.
In both cases the broker took "not found" for "never stored".

**Fix.** A copy keeps each piece whole, and merges the notes of those that it joins. That keeps about 10 bytes for each batch that was sent.
Compaction must drop the notes, or they would grow for ever. So in a compacted topic a batch is refused only if a note shows other records under its number. Otherwise its outcome is unknown, as it is after retention.

**Tests.** The last two of `log/tests/simulated/repeats.rs`, both seen to fail first.
