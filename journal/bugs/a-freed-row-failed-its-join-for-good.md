# A freed row failed its join for good

**Found by** an independent test of windows in SQL, at `2c403a07`. `watermarks-in-sql.md` had suspected the other half of it from reading.

**How it showed.** A tariff with a divisor of 0 ran out, and the watermark freed it from a join with rides. A later ride came, and the tariff was corrected. From then on the view said "division by zero", though no row had a 0.

**Cause.** A join counts a failure for each pair that fails, and relies on a deletion to meet the same partners as the insertion did. A freed row misses later partners, and its deletion meets them. That is harmless if the condition is false for those pairs, but the division stood before the comparison of times. So the count went to -1. With a partner that is freed after a failure, it stays at 1.

| considered | why not |
| --- | --- |
| Have the operator skip the deletion of a freed row | That changes a stored operator, and the pairs that the row did match must still be taken back |
| Free nothing if a part that may fail comes first | State would grow for a reason that the user cannot see |
| **Test the times first** | |

**Fix.** `with_times_first` in `views/src/planner/joins.rs` asks the analysis of frontiers which parts of the condition give a deadline. They follow the parts that cannot fail, and guard all others. A condition that already has that order is left as it is, so its view keeps its id.

**Cost.** A comparison of times that may fail is no longer guarded by another call that was written before it. Running views keep their plans until their statements change.

**What is left.** If two comparisons of times both compute, the first can overflow for a row that the second frees. That takes a time near the year 9999 in a source without a watermark.

**Test.** `a_row_that_a_join_has_freed_can_be_corrected` in `views/tests/views/freeing.rs`.
