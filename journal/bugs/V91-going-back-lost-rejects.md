# Going back without a way back lost rejects

**Found by** an independent test of the fixes to upgrades in SQL.

**How it showed.** Records came that only the source in reserve rejected. After going back with `--drop 'way back'`, they were neither counted nor in `rejects`.

**Cause.** The operator that keeps them was laid out only in a job that had a reserve itself.

**Options.** A flag in the stored job would be lost in a further upgrade that came before any checkpoint.

**Fix.** From cluster version 2 on, every job in SQL has that operator (`sqljob/src/rejects.rs`).

**Cost.** One more minor state, whose share of the memory is a quarter of a node's.

**Test.** `going_back_lists_what_only_the_old_source_rejects_though_no_way_back_is_kept` in `sqljob/tests/rejects.rs`. It found 0 of 1,000 without the fix.
