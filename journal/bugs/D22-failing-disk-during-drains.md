# D22: a broker kept choosing its own failed store while other machines were drained

**How it showed.** Once, in about 2,300 simulated storms with changes of shape: "waited 60s in vain for the log to take a new record". Some machines were being drained, and every
operation on m1's disk failed. m1's broker placed a new extent on m1 each second. Epochs went on committing. To replay it, check out `b684e00`, replace the `plant` in `story_with_little_memory` with
`memory_budget /= 40`, and run `weir-simulation replay 1021 --story little-memory`.

**Cause.** A store that fails at once is avoided for a second (`store/src/client/peer.rs`). After that it is only disliked, and the catalog prefers a disliked store to a drained one, to a suspect, and to
a missing copy. The pause between a write's tries grows to a second too. So a write that had failed seven times, for any reason, never again tried without that store. A plain drain did not show it because the second try succeeded.

**Fix.** A write keeps its own list of the stores that have failed it at once, and does without them all (`store/src/client/appender.rs`). It forgets the list if that leaves too few, or after a slow failure. (Keeping it then too drove a writer onto a stuck suspect, in `commits_resume_with_a_stuck_disk_after_all_disks_were_slow`.)

**Test.** `a_write_that_has_been_failing_for_long_gets_past_the_stores_that_still_fail` in `store/tests/stories/slow_stores.rs` failed without the fix. It has three machines and no drain, five with two drained, and six with two drained and two failed.
The old seed was not replayed with the fix.

**Cost.** None.

**Attack.** Only read. Nothing was found.
