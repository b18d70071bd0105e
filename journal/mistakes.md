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

**One drill on real processes** had three machines, 5,000 meters, 1 s checkpoints and `10s:70s`. The follower was killed, and started again without `--keep`. A moment from under load had the bills of its epoch, and after the manual's program had sent the later readings again, both clusters had the same total and newest timestamp.
A point took 35 kB. With the log expired and the job idle, nine moments had 17.9 MB of pieces, and a fresh backup 7.5 MB. With the program, that is 181 MB against 170.

## What needs `--delete`

`weir set` counts what a shorter retention would delete, and refuses unless that is nothing. The machine that serves the command counts in a copy of the catalog, so it works at every cluster version, and only a change that shortens pays for the copy.

Counting only the marks that are old under the new retention would give 0 for a busy cluster that is under 79 minutes old: it has no mark but its first and the spare ones, and yet loses all within three minutes.
So the records after a mark count as old as that mark. The number is an upper bound, too high by one mark's records at most.

## A deleted topic waits for a day

The topic leaves the layout, as before, and its partitions keep their index (`catalog/src/log/trash.rs`). The difficulty is that its newest records lie in flushes which all topics share, and which go once every partition has been recoded.

| option | why not, or why |
| --- | --- |
| Keep it in the layout under a hidden name, so that it is still recoded | Every request of the brokers, the ledger's list of topics and the console would have to hide it |
| Let recoding wait for it | One deletion would keep a day of all topics' flushes, at three times the size |
| Refer to all of the log's extents | A day more of the whole log |
| Mark the flushes as in doubt, as for an unreadable page | They would stay for the whole retention, and a deletion every five minutes would keep all |
| **Refer to the flushes since the last goal** | Chosen. That is about five minutes of input. They go back to the log with the topic, and then stay for one retention |

Finding those flushes walks the log's list of extents once, which one command should not do. It is skipped for a topic with nothing left to recode.

Bringing a topic back under another name was left out. The former name's next topic counts its producers on from the old partitions' sequence numbers, which would then move.

| it meets | and |
| --- | --- |
| its name, used again | it comes back only once the name is free, and then jumps above all offsets that the name has had |
| a backup, a restore and a copy | the trash is in the catalog, and its extents are referred to, so all three have it |
| expiry, recoding and compaction | the cluster's retention goes on. Its own retention, recoding and compaction wait. Records of its own retention that were recoded into shared extents hold those back |
| named epochs | it counts as made when it came back, as a recreated topic would |
| a rolling upgrade | before cluster version 3 a deletion is for good, and the commands say so |
| a full disk | one topic goes at each tick, oldest first |
| a job, and few rights | a job's input cannot be deleted. The commands need `administer` |
| a crash, and a command given twice | each is one command, which names the topic by its first partition |

The story `meeting` brings back and purges any of the last 16 deleted topics, and reads each whole. It catches two planted bugs: flushes that are not kept, and offsets that do not jump.
