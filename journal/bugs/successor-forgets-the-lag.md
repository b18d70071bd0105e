# A new coordinator forgot the lag while a broker did not answer

**How it showed.** In the check of the promises, a partition was not read for 38 s, and the coordinator changed meanwhile. The status then said "Output is on time", with a true lag of 24 s (P67).

**Cause.** A coordinator takes its predecessor's lag over. But it trusted what it knew of the sources' ends until the moment of its own start, though none had answered it.

**Fix.** It trusts that only as far as its predecessor had got (`Freshness::recall`).

**Test.** `it_keeps_that_age_through_commits_while_a_source_does_not_say_where_it_ends` in `engine/src/coordinator/freshness/tests.rs`. It was seen to fail first.

**Cost.** None.

**Attack.** Somebody else ran the first case again on real processes, and every promise held.

**A sibling.** The next check, in `whole-zones --seed 600`, saw one "Output is on time" between two reports of over 40 s. A new coordinator answered before it had read the diary.
It now reads that before it leads. `a_new_coordinator_knows_the_lag_in_its_very_first_report` in `testing/tests/lag.rs` was seen to fail first.
On real processes, 50 of 726 answers had said "on time", and now none of 612 did.
