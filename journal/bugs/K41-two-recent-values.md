# K41: two values of `get_recent` at once stopped the job

**Found by** the [review of state](../state-review.md), which had only documented it.

**How it showed.** An operator kept one value of a spilling broadcast and asked for another, whose page had left memory. The job stopped. In 0.1.0 that had worked.

**Cause.** A value borrows its whole table, and no page can come into a table that is borrowed.

**Fix.** We had guessed that this needs a cell for each page, on every record's path. But the page need not come in. It is read beside the table, and the operator gets a copy of the one value (`engine/src/dataflow/values/copies.rs`).

**Cost.** Each such call reads a page, where it used to stop the job. The copies are outside the budget, and as many as the operator has held at once. Other calls cost what they did.

**Left.** `for_each_changed` and its relatives change their pages, so they still stop the job if another state of the operator is borrowed and a page must be read.

**Test.** `also_if_it_needs_another_page_of_that_very_table` in `testing/tests/event_time/mixed.rs`.
