# State that an import had loaded counted restated records again

**Found by** a review of the tests that the fix of [T18](T18-restated-rows-count-twice.md) had changed.

**How it showed.** A test imported two stages with `Import::load`, and expected the second to count what the first restates. That is the double count which T18 forbids.

**Cause.** `load` did not note that it had filled a state. `weir import` of a savepoint was right, since it first calls `carry_on_from`, which notes all. Only a job's own import that calls `load` alone was wrong.

**Fix.** `load` notes it. That costs one lookup for each imported entry.

**Test.** `each_stage_restates_before_it_hears_from_those_before_it_though_the_first_barrier_is_waiting` in `crates/testing/tests/upgrades/spilling.rs` now expects each key once.
It and `the_first_epoch_after_an_import_restates_each_key_once_though_most_have_spilled` had stopped covering a savepoint, and now run both ways.
