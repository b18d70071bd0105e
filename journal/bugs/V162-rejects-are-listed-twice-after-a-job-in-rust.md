# A job in SQL listed its rejects again after a job in Rust

**Found by** an independent test of jobs in SQL.

**How it showed.** A job in SQL listed ten rejects, a job in Rust took over, and the first came back. `rejects` then had each of them twice. The views were right.

**Cause.** The [marks](V92-a-returning-source-repeated-its-rejects.md) of what has been listed were a state, which the job in Rust drops. The table keeps its rows.

**Options,** weighed by reasoning. Listing nothing below the job's offsets would hide what only the job in Rust has read. Reading `rejects` cannot tell a topic from one that was made anew.

**Fix.** The marks lie among the checkpoint's notes, which every program hands on. A worker sends those that it has raised beside its snapshot, as it does its stopped views, so they commit with their rows.

**Cost.** Each checkpoint has about 15 bytes for each partition with a reject, for each form of a source. The messages that 0.2.0 reads are the same.

**Test.** `a_job_in_sql_comes_back_and_lists_only_the_rejects_that_it_has_not_listed` in `sqljob/tests/languages.rs`.
