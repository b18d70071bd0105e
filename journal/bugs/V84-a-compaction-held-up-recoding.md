# V84: a long compaction held up the recoding of other topics

**Found by** the author of [S15's fix](S15-a-copy-held-up-recoding-and-retention.md).

**How it showed.** In the simulator, a broker recoded nothing until its compaction had ended.

**Cause.** A compaction took no break, since it would have had to begin again. A second loop would not have been enough: the next goal of recoding is set only once every partition has reached the last, and the compacted one does so by a copy.

**Fix.** After each turn a compaction pauses, with all that it knows (`Walker::take_break`). The broker recodes, and makes the plain copies that are due (`DueCopies`). That of the same partition begins after the compaction's records, and the compaction goes on with the version that it leaves.

**Cost.** A compaction takes longer by its breaks, and its memory is held beside theirs. The copies need cluster version 2.

**Test.** `a_long_compaction_holds_up_no_recoding_and_loses_nothing_that_is_copied_meanwhile` in `log/tests/simulated/recoding.rs`. It catches the old behaviour as the planted bug `log-compacts-without-a-break`. Its first form passed without the fix, because it also counted what was recoded afterwards.

## The rest

**How it showed.** That test failed once other fixes had moved its schedule. Nothing was recoded during the compaction.

**Cause.** The compaction reached into records that were in no segment yet. Its own partition was then not copied in a break, so the goal was never reached. The same held for a partition with recoded records, which was not recoded in a break.

**A wrong guess.** The partition had had 5,316 steps, since a plain copy that takes in small segments began again and again. Ending that (the commit "Let a copy stop only once it has gained something") did not help, and was undone.
That copy is only why records were in no segment here. It needs steps that are smaller than what the catalog has a copy take in. Only tests can set those: in the product both are 32 MiB, so the first step passes all that it takes in.

**Fix.** A break now copies or recodes the compaction's own partition too. Both gather small pieces into larger ones, and the compaction would read some records twice if its place came to lie within a piece. So one round stops at that place, and a second goes on.

**Cost.** Records that a long compaction has yet to reach may be written once more. No format changes.

**Tests.** The first test passes again with its seed. `log/tests/simulated/long_compactions.rs` has the recoded partition, and goals that fall due at any place of a compaction, with the planted bug `log-rewrites-across-a-compactions-place`.
The latter at first demanded that the goal be reached before the compaction ends. That was wrong: where no record is in a segment yet, copying them takes about as long.
