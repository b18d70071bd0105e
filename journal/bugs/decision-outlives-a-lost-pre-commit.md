# A checkpoint could be decided after old disks had lost its pre-commit

**How it showed.** By reading, once `Prepare` no longer waited for witnesses. The voters lose their last moment, in which a worker pre-committed. The worker dies
too, and no store has heard of that moment. The coordinator lives, and sends its decision again. The catalog took it, and every recovery then ended in
"it was aborted, or never prepared". The epoch's output was gone, and the job never committed again.

**First cause.** A step of a write needs no witnesses because a later command names it, and fails without it. But the decision names no transaction.
Of the state it checks only that the extents exist, and not how much of them is confirmed. So 0.1.0 could lose a state's last bytes in this way (read, not run).

**Second cause.** With the first mended, one of four seeds still failed. `Timelines::check` took a lost change for part of the history if a new leader's empty entry had its index,
since the new timeline began only one entry later. So a process or a bookmark that came late could not show the loss of just one change. 0.1.0 has this too.

**Fix.** Each worker reports the latest change that it has been told of, and the decision is refused unless the catalog has them all. The job then goes on from the checkpoint before.
A timeline now begins just after the last change of the one before.

**Other ways.** Waiting for witnesses again would cost a round in each checkpoint, and cover neither the state nor the times when rounds are slow. Ending the generation whenever
two voters have restarted would cost a recovery when nothing was lost.

**Tests.** `no_checkpoint_is_decided_whose_pre_commit_old_disks_have_lost`, which fails with the planted bug `decision-trusts-lost-changes`, and
`a_lost_change_is_missed_though_a_new_leaders_empty_entry_has_its_index`.

**What remains.** If a voter's folder is new as well, the leader notes that before it begins the timeline. A loss of one or two changes can then still pass that check.

## The fix broke restores

A restore renames the timeline that it has begun. After the fix, the record of that timeline's start kept the old name, so a restored cluster turned its own stores away. Seed 2 of `seeds_with_backups_pass` found it. The start now takes the name too.
