# `set_config` in a `WITH` was dropped

**Found by** an independent test of clients and connectors. `WITH s AS (SELECT set_config('weir.epoch', …)) SELECT … FROM s, paid` read the newest epoch, and so did all later statements.

**Cause.** Columns that nothing reads were pruned, volatile calls too.

**Fix.** Those stay. The finder expected a guard to refuse the query then, but there was none: a query is planned with its zone and epoch before any call runs. So a call that changes either is now refused, if the same query could depend on it.

**Test.** `a_setting_that_a_query_makes_in_passing_is_made_or_refused`.
