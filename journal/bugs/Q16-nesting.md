# Nesting was refused far below its limit

**Found by** an independent test of the manual's limits: 30 subqueries or 60 parentheses got `54001`, where it allows 100.

**Cause.** `sqlparser` has a limit of its own, of 50 calls, and a level takes several. Our own count also took parentheses and the innermost value for levels.

**Fix.** The parser may nest 410 calls, and our count is of operators and calls only. The bounds on the parser's steps and on the time to plan stay.

The test then showed that the parser reads each argument twice, so that nested calls used up its steps. It now remembers the calls that it has read, which gives the same trees.
It also showed that DataFusion's checks of a plan take twice as long with each scalar subquery within another. The ledger now runs such a nest from the inside. A view cannot, so it may nest 24, which is no fewer than before.

**Cost.** None.

**Test.** `a_statement_may_be_a_hundred_deep`.

**The fix overshot.** It let 200 parentheses pass, beyond the stated limit. The promise check's probe of P19 showed that in six scenarios. Parentheses now have a count of their own.
