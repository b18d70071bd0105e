# Repairs and merges took the room that commits need

**Found by** an independent test of disks, at `2c403a07`. [Room for input](../room-for-input.md) had named the repairs as a limit.

**How it showed.** One machine of four died in a cluster that was whole and 74% full. Its repair filled the other three, and commits stopped. In another cluster `weir table retain`, which is meant to free room, had a table written again, and that merge filled the disks and then waited for ever.

**Cause.** Input leaves a tenth of each disk to the job. But repairs and merges went on to the mark at which a store takes no new extent from anybody.

**The order of claims** is now: an extent with one copy left, commits, other repairs and merges, and then input.

**Repairs.** A store says in its claim how much it can spare: what is free, less three quarters of the job's tenth. The catalog gives it no more than that, but for extents that have one copy left. That is a new command, `ClaimRepairsWithin`, from cluster version 4. Going by the room that stores report would have needed no new command, but reports come every 5 s, in which a store fetches 500 MB.

**Merges.** A merge may put as much on the stores as the log's rewrites may: half of the room for input, or a fortieth of what is stored. It looks again every second, and its allowance never grows.

| considered for merges | why not |
| --- | --- |
| Refuse by the size of the inputs | A merge that drops nine rows in ten is the one that is needed on a full disk |
| Have stores refuse background writes earlier | It needs a flag in every append, and the writer would take the refusal for a failing store |
| Just try the merge again later | The policy always picks the largest merge that is due, so none of the table's smaller ones would be done. Runs would pile up, and keep their writers' extents |
| **Count what it writes. If that is too much, treat its oldest run as claimed** for ten minutes, or until there is twice the room | |

**Cost.** Repairs can now wait while the disks have room, and producers are refused meanwhile, as they were. A merge that needs more than half of the room for input is put off, and each node wastes up to that much writing on it every ten minutes. Several merges can borrow at once. If they fill the disks, [they give up](a-waiting-merge-kept-every-jobs-files.md) after 10 s.

**Tests.** `repairs_leave_room_for_commits` and `an_extent_with_one_copy_left_is_repaired_into_that_room` in `store/tests/stories/room.rs`, and `a_merge_leaves_the_room_that_commits_need_and_is_done_once_there_is_more` in `ledger/tests/simulated/room.rs`.
