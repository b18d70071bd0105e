# A node that could not reach its data gave its error after 25 s (open)

**Found by** the promise check, `lasting` with seed 11001. P20 says 20 s. Eight other reads took 20.1 s at most.

**Cause,** by reading `sql/src/source/patience.rs`. A read that arrives within 10 s leaves the statement at least 10 s, so slow reads before one that never arrives put the error off.

**No fix.** Without that floor, a long statement on a sound cluster fails once its small reads add up to 20 s. The answer is right in either case.

**Test.** `nor_do_several_that_are_only_slow` is expected to fail.
