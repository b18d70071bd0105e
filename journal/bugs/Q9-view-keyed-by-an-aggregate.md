# A view was keyed by an aggregate

**Found by** an independent test of jobs in SQL.

**How it showed.** The sink of `SELECT max(id), customer, … GROUP BY customer` was keyed by `max(id)`, so no deletion named the customer.

**Cause.** The planner rightly deduces that `max` of a primary key tells the groups apart. Of several keys it took the one with the earliest columns.

**Options.** Dropping that deduction would lose the key of a group of `numeric`s, which is shown through an aggregate.

**Fix.** The search for a key gives up aggregates first (`views/src/planner/facts.rs`).

**Cost.** None at run time. An unchanged statement keeps its stored key, so that a sink's keys never change unasked.

**Test.** `a_views_key_is_its_group_even_if_an_aggregate_comes_first_and_tells_the_rows_apart` in `views/tests/views/traps.rs`.
