# One machine of a former founding stopped the new cluster for good

**How it showed.** A tester of the operator's tools founded a cluster again from its `cluster.toml`. One machine had been off, and came back with its
folder. The new cluster halted, because its metadata had "gone backwards". An old voter's folder did the same.

**Cause.** A founding keeps the cluster's id, so the old bookmark was taken for proof that the new catalog had lost changes.

**What was tried, and undone.** In `30218c3`, all timelines of a founding share the first 24 bits of its first (`catalog/src/timelines.rs`), so every position says which founding it is of.
The leader turns away a caller of another, and goes on. Voters ignore a voter of another. Neither folder's data is changed. A `weir machine` that has run
all along ends, since it has the former plan and program in mind.

Until its first timeline, a new cluster cannot be told from one whose voters went back to the day that they were formatted. It then halts only if the leader's own machine knows better.
If only other voters' machines do, it waits for their stores, as far as it ever does.

**Test.** `a_machine_of_a_former_founding_is_refused_and_stops_nothing` and `a_voter_of_a_former_founding_is_ignored_whichever_log_is_longer` in
`store/tests/stories/histories.rs` failed without the fix.

**Cost.** If the voters' machines are put back whole to before the cluster first ran, that is a new founding, byte for byte. The other machines' stores used to stop
it, and are now turned away. The refusal has one more field, within `WME7`.

**Attack.** The first case passes. So does an old voter with a higher term and a longer history, through three restarts of all machines. A `weir machine` that ran, or was frozen, through the founding ended and said why.
The cost is wider than stated, and narrows P48. Of seven machines, the five with voters went back to images made just after `weir format`. An empty cluster then acknowledged a record at offset 0, and told
the other two to move their folders away. The same happened when two of the voters' machines kept their stores and the other two came back empty. The build before this fix halted in both cases.
When all four kept their stores, nothing was served, but the status said only that no coordinator led the job. A number drawn by `weir format` would tell old images from a new founding.

**Undone.** That fix let an empty cluster acknowledge records where it had halted, which is worse than the halt that it ended. So this bug is open, and both tests are expected to fail.

**Attack on the undoing.** On real processes, voters that go back to images made just after `weir format` halt the cluster again, and the status says why. That held whether the other machines ran on or were restarted,
and whether or not two voters' machines kept their stores. With the newest disks back, all 50 records were there. The first cases of [producer ids](producer-ids-given-out-again.md), in three forms,
and of [another history's bytes](bytes-of-another-history.md), on three machines and on five, are still gone.

## A number drawn by `weir format`

**Tried, in the simulator, and not kept.** Each voter drew a number when it was formatted. They told each other theirs before their first term, and all five together gave the first 24 bits of every timeline.
Callers and voters of another founding were turned away, as before. Both tests then passed, and voters that went back to images made just after their formatting still halted, in 20 seeds each.

**Why it fails.** Formatting does not show that a new cluster is meant: [it is also done by mistake](A38-format-of-a-wiped-voter.md). Say that the disks of the voters' machines are not mounted, and a script formats the folders that it finds empty.
In clusters of six and seven machines, an empty cluster then turned away the stores that knew better, and went on. It acknowledged a command, which was gone once the real disks were back, and nothing halted or told of that.
Without the number, the first of those stores to call stops the cluster.

**No fix that lets the cluster go on is safe.** After that mistake, every disk and every message is as after a founding that was meant. So a cluster that goes on in the one case does so in the other. It does not help to turn away only one zone, since six machines are enough.
Nor does it help to wait until the new cluster has run for a while: the longer a false one runs, the more it acknowledges. The same holds for a voter's former folder, which may be the first of the real disks to come back.

Only the operator knows which is meant, and must say so by something that formatting again does not repeat. That exists: `weir configure` draws a new id, and then a former folder is refused and stops nothing.

**Test.** `voters_that_are_all_formatted_by_mistake_are_stopped_and_go_on_with_their_disks_back` in `histories.rs` failed with the number, and passes without it. The two tests above are still expected to fail.

**Attack on that argument.** Somebody else agreed with it. A founding that waits for all its machines would halt sooner, and was not tried. With all voters formatted by mistake, real clusters of six and seven machines halted before acknowledging anything.
With the sixth machine down, one acknowledged a record, and halted when that machine returned. In each run the real disks brought back all their records.

## Since then

`weir reincarnate` is that word of the operator. After it, a former folder is turned away, and both tests pass: see [incarnations](../incarnations.md).
