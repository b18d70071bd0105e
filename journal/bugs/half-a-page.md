# A checkpoint lost half of a page

**How it showed.** Seed 86 of `seeds_in_which_nearly_all_state_spills_pass` wrote a bill of 2 readings where the log had 11. The same 200 seeds had passed before other changes shifted their timing.
No release had the fault.

**Cause.** A snapshot freezes pages at the barrier, and packs them afterwards. A page that is about to be split is packed first, but by then the directory had already halved its range.
The checkpoint listed all of the page's entries under the lower half, so a restore from it left out the rest. The next checkpoint was whole again. It could happen with any budget.
A debugger showed such a split during checkpoint 76 of that seed, which was the next to be restored.

**Fix.** A frozen sheet remembers the range that its page had at the barrier.

**Test.** The model of tables had split pages so often that none was ever too large at a barrier. It now sometimes waits, and splits straight after freezing.
It catches the planted bug `snapshot-loses-half-of-a-split-page`.
