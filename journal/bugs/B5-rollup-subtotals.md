# B5: subtotals of ROLLUP had wrong values

**How it showed.** With `ROLLUP (month IS NOT NULL, month)`, `coalesce(month, 0)` gave NULL.

**Cause.** `coalesce`, `CASE x`, `nullif`, `greatest` and `concat` are planned as conditions, choices and casts, which were then matched with the keys.

**Fix.** The wrong match needs a key of one of those kinds that contains another key. With several grouping sets, that is refused.
`ROLLUP (month / 100, month)` still works.

**Test.** Six lines of `traps.sql`, of which four were seen to fail. The first reproductions now give `0A000`.

**Cost.** `ROLLUP (t::date, t)` and the like are refused. The error says to compute the key in a subquery.

**Left.** Keys are still matched as plans. So `a + (1 + 1)` is taken for the key `a + 2`, where PostgreSQL would compute it from a key `a`.
