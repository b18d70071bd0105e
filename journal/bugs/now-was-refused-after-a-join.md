# now() was refused after a join

**Found by** an independent test of windows in SQL, at `2c403a07`.

**How it showed.** `WHERE i.t + c.days * INTERVAL '1 day' < now()` was refused over an inner join, with advice to do just what the query did.

**Cause.** The optimizer moves a condition on both sides into the join. Only the planner's filter makes gates, and a join's condition refuses `now()`.

**Fix.** `Planner::join` takes such parts out of an inner join's condition, and filters the pairs by them. Teaching the optimizer to leave them above the join would have put a fact about views into the code that also plans queries, and would not have covered `ON`.

**Cost.** None, since these views were refused. The join keeps all of its rows, as it does under any filter.

**Test.** `a_value_of_both_sides_of_a_join_is_compared_with_now` in `views/tests/views/freeing.rs`.
