# Each drill into one prefix took a whole stride

**Found by** an independent test of the fix for [R8](R8-an-older-backup-went-below-used-offsets.md#a-second-attempt).

**How it showed.** Restores of one backup with `--take-over` were 10^12 offsets apart. There is room for about 2,200 such steps.

**Cause.** A bucket shows an incarnation's number, but not for how long it has run. So a restore left it a stride, even if it had that very incarnation on record, with its time.

**Fix.** A number in the bucket that a reservation accounts for needs only that reservation's room (`backup/src/register.rs`).

A number *below* the last reservation still gets a stride. It may be of a restore elsewhere that has run for days, and to pass it is promised.
So drills that have no record of each other, or that take turns with another restore, still use strides.

**Cost.** None.

**Test.** `drills_that_take_over_one_prefix_go_on_above_each_other_and_use_up_no_stride`, in `cli/tests/operate/numbers.rs`.
