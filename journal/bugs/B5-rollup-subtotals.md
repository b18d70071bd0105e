# B5: subtotals of ROLLUP had wrong values

**How it showed.** With `ROLLUP (month IS NOT NULL, month)`, `coalesce(month, 0)` gave NULL.

**Cause.** `coalesce`, `CASE x`, `nullif`, `greatest` and `concat` are planned as conditions, choices and casts, which were then matched with the keys.

**Fix.** The wrong match needs a key of one of those kinds that contains another key. With several grouping sets, that is refused.
`ROLLUP (month / 100, month)` still works.

**Test.** Six lines of `traps.sql`, of which four were seen to fail. The first reproductions now give `0A000`.

**Cost.** `ROLLUP (t::date, t)` and the like are refused. The error says to compute the key in a subquery.

**Attack.** Broken, and mended. Keys were still matched as plans, so subtotals were wrong with `ROLLUP (month, month / 100)` if the query also had
`month / '100'` or `(SELECT month / 100)`, with a subquery in a key, and with two keys of one plan, such as `s` and `s::varchar`. Now
`binder/spelling.rs` notes how each expression is written, and refuses these. Ten more lines of `traps.sql`, of which seven were seen to fail.
It also refuses some that were right, such as `month + (1 + 1)` beside the key `month + 2`.
