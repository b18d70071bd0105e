# `count(DISTINCT text)` of many small groups ran out of memory

**Found by** an independent test of large queries, with 300,000 groups of one row.

**Cause.** Parts are sized by their input. DataFusion's set of texts or bytes begins with over 8 KiB for each group. The keys of `numeric`, `jsonb` and arrays are bytes too.

**Fix.** Those counts use a plain set (`aggregate/distinct.rs`). Sizing parts by the accumulators would have made them smaller than one batch, also for queries with few groups.
A distinct count or sum of integers, `string_agg` and `mode` each answered for 3,000,000 groups before the fix.

**Cost.** One allocation for each distinct value. Its speed was not measured.

**Test.** `distinct_texts_are_counted_in_many_small_groups`.
