# A9: three old disks lost acknowledged records while two machines ran on

**How it showed.** The leader and its two eager followers came back with disks that were 3 s old. The last records were gone, their
offsets were given out again, and the status said "All is well".

**Cause.** The boot gate believed every report. The two other voters had the longest logs, so one was elected, but they lacked the last
commits. Nothing remembered how far the three had got.

**Fix.** `consensus/src/reach.rs`. Each voter tells the others the last entry that it has synced and knows to be committed, and journals keep
that. A voter whose log ends before it has provably gone back, and is treated as an empty disk already was: its report counts only once it has passed
the gate itself. So three old disks wait, and two need all three others. This only takes reports away, or sends a voter back to the gate, so the gate's model still covers it.

We did not take "three logs are below what I know to be committed" as the sign. Two that lag and one old disk look like that, and are within the promises.

**Test.** `three_old_disks_give_no_old_answer_and_the_newest_revive_the_cluster` in `meta/tests/stories.rs` failed without the fix. The first
reproduction now says `gone`.

**Cost.** About 60 bytes in each message between voters, and 20 in each write. The voter's journal has version 4, and the voters' protocol is `WME5`.
Three old disks of five, or two of three, now stop the cluster even if another voter happens to have everything. If the newest disks are
gone, the operator must [accept the loss](../../docs/guarantees.md#accepting-a-loss).

**Left.** Disks that lack only the last half second or so: see [the windows](old-disks-windows.md).

**Attack.** The voters' storm (`meta/tests/seeds.rs`) now also demands that no sound disk is ever taken for an old one. 12,000 seeds of crashes, power
cuts of all and one old, empty or damaged disk found no such verdict. What is left has two tests in `store/tests/stories/old_disks.rs` that are
expected to fail: `three_voters_that_lose_only_their_last_moment_give_no_old_answer` and
`voters_that_all_lose_only_their_last_moment_give_no_old_answer`.
