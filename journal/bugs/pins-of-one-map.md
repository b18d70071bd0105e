# After a crash, `count(DISTINCT …)` could hang a worker for minutes

**How it showed.** A job in SQL counted 400,000 distinct ids, at the default memory. Its workers were killed with 400,000 more records waiting. One then stayed in a single step
until the run was ended after 60 s. With 1.4 million ids it was still there after 248 s. 99% of the samples were in `Pins::unpin`'s `retain_mut` and in `memcmp`.

**Cause.** A fetch pins its positions by token and slot, and keeps those that share both in a list. All entries of one key's map share both. So fetching *n* entries of one group
took *n*² comparisons, and an aggregate announces all of a group's values in one go. Nothing is fetched while memory knows the answers, so it took a restart to show.

**Fix.** Pins are also told apart by the position's hash (`state/src/archive/fetch.rs`). The same catch-up then took the worker 10 CPU-s, in a build with little optimization.

**Test.** `a_pin_is_found_without_going_through_the_others_of_its_map`. What failed first was the run above, on real processes.

**Cost.** One more hash for each look-up of a pin, which was not measured. Announced reads and their pins are still outside the memory budget.
