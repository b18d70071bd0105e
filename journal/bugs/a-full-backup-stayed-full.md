# A backup that its moments had filled stayed full

**Found by** an independent test of backups and restores, at `2c403a07`.

**How it showed.** Older moments filled a destination of 48 MB, for a cluster of under 10 MB. A shorter schedule, `--keep none --delete`, and deleting the moments' files by hand all ended in "No space left". The backup never advanced again.

**Cause.** Two functions deleted files. The one that knew the schedule ran only after the new point was written. The one that ran first spared all that the last point's list had ever needed. Reading the two side by side showed a worse difference: the first lacked the guard that keeps an extent's pieces when its object is lost, and so could delete the only copy of those records.

| considered | why not |
| --- | --- |
| Write the new schedule first, in a point of its own | That needs room too |
| Delete the oldest moments whenever the place is full | The operator has asked for them, and a full disk is no permission |
| Delete every piece that no listed moment needs | A pass that was taken for dead may still write its point, which needs pieces that no moment knows of |
| **One function, run before the first pass of a session as well as after each** | |

**Fix.** `backup/src/pruning.rs` chooses the files. Before copying, the moments are aged as the new one would age them, except that the newest always stays. Points are deleted and synced before any piece.

The old guard against a late point was all or nothing: after a backup to another place, no room was ever made. But an extent that an earlier moment needed, and the newest does not, has left the catalog for good, so no later point can need it. Those pieces now go in any case.

The pieces of an extent that has moved to the bucket stay until the place has that object whole. Before copying, nobody knows yet whether the object is lost.

**Cost.** One more sync of the folder in a pass that deletes a point. A backup that keeps failing now lets go of moments that are past their schedule, where it used to keep them until its next success.

**What is left.** If a pass fails at the very write of its point, and the place is full only of pieces that no point has ever needed, those stay, because that write may still arrive. Making any room lets the next pass clear them.

**Tests.** `a_place_that_its_moments_have_filled_is_freed_in_each_way_that_gives_them_up` in `simulation/tests/backups.rs`. The story with backups, in the same file, checks the place after every crash and pause of two rival backups.
