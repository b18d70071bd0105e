# Taking back a mistake

## The problem

A test as a utility's platform team ran `weir set retention 3m` by mistake. It asked nothing, and 9.6 million readings were gone in 3 s. 22 s later the following backup had lost them too, and `--check` called it sound.

## A backup keeps many moments

Pieces never change, and a point is a copy of the catalog. So an older moment is an older point whose pieces were not deleted. The question is how a pass knows which pieces those are.

| option | why not, or why |
| --- | --- |
| Read every kept point | `10s:1h,1h:2days` is 408 catalogs for each `weir backup`, or 408 sets of ids in a follower's memory |
| A file with the schedule, and one with references | Two more files that change, beside a pass that was taken for dead and goes on. No file of a backup is ever changed |
| **Each point lists the kept moments, and for each extent the first and last point that needed it** | Chosen. A pass reads one point, and the schedule changes in the step that writes it. It costs three numbers for each extent that is kept |

An extent is kept while any moment lies between its two points. The ids come from `Catalog::contents`, so nothing here knows what an extent or an object holds, or whether it has moved to the bucket.
A moment counts only if the newest point lists it *and* its file is there. Points are deleted before pieces, so a pass that was taken for dead can only make a moment vanish, and never leave a broken one listed.

**Which moments stay.** Slots of time, with one moment in each, would leave gaps of 20 s whenever two passes fall into one slot of 10 s. So a moment goes only if its neighbours are near enough to each other (`schedule.rs`).
It ages from the *next* moment, since it answers for all the time until then. Otherwise a backup that comes back after an outage would at once delete the only moment from before a mistake.

**No clock deletes.** Ages are in the catalog's running time, as the log's retention is. The time of day only names moments.

**`--at` takes nothing later.** A point is dated before the catalog is copied, and the copy may wait a minute for the voters. So a moment also notes when the copy arrived, and `--at` goes by that, unless it is given a moment's very own time.

**The format** is 2 only with a schedule. 0.3.0 would skip the new field and delete every older moment, and now refuses.

| it meets | and |
| --- | --- |
| a name that is used again | a moment is a whole catalog, so it has the topic or table of its time |
| a final backup | only the newest moment can be final. An older one always jumps, and marks the final one as used if it replaces the original |
| a copy beside its original | as any restore: new ports, and the original's bucket and database are refused without `--take-over` |
| expiry, recoding, merges and offloading | the pieces stay for as long as a moment needs them, also beside the object that their extent became |
| an upgrade of the job or of Weir | each moment keeps its programs, and its own cluster version |
| a slow bucket, and a full place | as before. A pass that makes room spares what the moments need |
| a second job, and few rights | a moment has all jobs. A backup needs the operator's certificate |
| a crash, and a command given twice | the story `backups` checks every moment, and the schedule, after each fault of two rival followers |

The story `meeting` restores any kept moment, as the cluster or as a copy, and compares it with the model of that time. It catches the planted bug `backup-keeps-only-older-points`.

## What needs `--delete`

`weir set` counts what a shorter retention would delete, and refuses unless that is nothing. The machine that serves the command counts in a copy of the catalog, so it works at every cluster version, and only a change that shortens pays for the copy.

Counting only the marks that are old under the new retention would give 0 for a busy cluster that is under 79 minutes old: it has no mark but its first and the spare ones, and yet loses all within three minutes.
So the records after a mark count as old as that mark. The number is an upper bound, too high by one mark's records at most.
