# The windows that old disks leave

[guarantees.md](../../docs/guarantees.md#old-disks) listed the cases in which a cluster goes on from old disks. This says of each whether it can be closed.

**Every disk went back, and every process died.** No protocol can. All that the cluster could consult is, bit for bit, what it had at the earlier time,
after a power cut. It must start then, so it starts now. Only something outside could tell.

**All disks that know more are in one zone, and that zone is silent.** No protocol can, while commits must resume with one zone away. The rest is
bit for bit a sound cluster that lost that zone at the earlier time. The same holds for stores that the old catalog does not know of or has given up on:
at the earlier time it had to go on without them.

**That zone returns after more than 256 restarts of voters.** Closed. The catalog forgot old timelines, and took positions on them on trust. It now keeps all,
at about 12 bytes for each restart. `a_store_that_comes_late_stops_the_cluster_however_often_the_voters_have_restarted` failed without that.

**Several voters went back, others did not, and the cluster went on with a catalog that lacked the last commits.** Closed by [A9](A9-three-old-disks.md), but for what follows.

**The disks lost only their last moments.** Narrowed, and not closed. A command is acknowledged once three voters have it. The other two hear how far those three have got within
about half a second, and the stores within two. If just the three go back, and by less than that, nothing that survives knows of the command.

Every protocol has such a window for the very disks that an acknowledgement waits for. But one that waited for all zones but one, instead of for three, would
shrink it to the second case above. That was not built. It takes a commit quorum of four, so that two voters that are down or slow stop all commits; a gate that waits for
every report for a while and takes the highest, with a new model; and the same for stores, a third sync in series for every record, to cover all five voters going back.
It takes three zones' disks that all lose their last half second, such as disks that report syncs which they have not made.
