# T6: an expression tree kept a job from starting

**Found by** an independent test of state's types.

**How it showed.** With an enum of 16 recursive variants in a row, the job took minutes to start.

**Cause.** A made-up value takes the next variant at each level, down to 16 levels. That gave a full tree of 300,000 leaves, hundreds of times.

**Options.** Choosing a leaf at once is simplest, but changes the values whose echoes are in old checkpoints, so unchanged types would be refused.

**Fix.** After 64 parts within their own types, each enum takes the first of its variants that has come to an end. Smaller values are as they were, and one that was cut short has no echo.

**Cost.** None.

**Test.** `a_made_up_tree_stays_small_however_many_variants_hold_others` in `state/src/shape/tests.rs`.
