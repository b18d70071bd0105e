# A dead disk went unreported, and the next lost zone stopped the cluster

**Found by** an independent test of disk faults, which shut down the ext4 of a machine without a vote.

**How it showed.** The machine's processes lived on, and its copies were made again elsewhere. Then the status said "All is well" and "The cluster is whole".
With another of the four zones killed, nothing committed, and the status blamed a lost worker.

**Cause.** A machine tries a small synced write when it is asked about its disk, but it kept only the times of those that worked. `statvfs` still answers on a dead file system.

**Fix.** The reading carries the latest trial's error, unless that is a lack of room. The status names the disk before any other hindrance, and the cluster is not whole, so a rolling restart waits too.
A reading waits up to 100 ms for its trial, so that a single `weir status` shows a disk that fails at once.

The other option was for the store to tell the catalog of failed writes. That needs a new command and cluster version 2, and says nothing of a machine without a store, or when there is no quorum.

**Cost.** A status may take 100 ms longer. The reading has one more optional field, which 0.2.0 ignores. The trial covers the file system of the machine's folder, and no other that is mounted inside it.

**Test.** `a_disk_that_refuses_writes_is_named_and_leaves_the_cluster_not_whole`. It needs no root, so it makes only the trial fail.

## A disk that hangs or is full, and a machine that is down

An independent test of the fix froze that file system, and in another run filled it. The cluster was called whole again, and the next lost zone stopped it. So it was with the machine simply killed: its copies were made again, and it had no vote.

The word looked at what was stored, and not at whether writes could go on. From four zones on, a write needs three. Now (`cluster/src/status/whole.rs`) the loss of any zone must leave that many with a store that is up, has room, and has no verdict against its disk.
With fewer zones, all must have one. A trial that has not returned for 3 s, or a disk with under 4 MiB, counts like a failed one, since a voter needs it too.

A rolling restart asks only whether its own zone can be spared, so a machine whose own store is down can still restart. The cost is that in three or four zones it waits for another zone's full or slow store.

The tests are `four_zones_are_not_whole_with_one_down_though_no_copy_or_vote_is_missing`, and those in `whole.rs`.
