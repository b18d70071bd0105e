# S6: one batch of valid `JSONB` records aborted a worker at each replay

**Found by** an independent test under stress.

**How it showed.** A batch had 250 records of 112 kB, each an array of numbers like `1e1999`. The worker was refused memory, and the record after them was never counted.

**Cause.** `jsonb` writes each number out, so each record became 32 MB. A read was bounded by its records and their stored bytes, and nothing counted what they grew to.
The limit of 32 MiB for a value was checked only once the value was whole. A view's expressions had the same fault: 2,048 rows of up to 4 MiB each were computed at once.

**Fix.**

- A read ends once its rows have 1 MiB (`Decoder::has_room`). That changes no result.
- Growth is counted number by number. A record whose numbers add over 4 MiB is a reject. Counting it was the rival, but a batch of a few hundred kilobytes would still have been 8 GB of work, and many columns multiplied that.
- A view computes a batch in halves whenever an expression's result passes 8 MiB, and hands each on by itself. A single row is not held to that, so it changes no result either.

**Cost.** An addition and a comparison for each record of a job in SQL, not timed. A view that reads again such a record, which 0.2.0 had counted, lacks it.

**Tests.** `records_that_grow_are_read_a_few_at_a_time_and_rejected_only_beyond_a_fixed_limit` in `crates/processing/sqljob/tests/stories.rs`, with the old reading as a planted bug, and `crates/processing/views/tests/views/growth.rs`.
