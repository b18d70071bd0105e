# A dropped view hid a Rust job's table of its name

**Found by** an independent test of the operator's tools.

**How it showed.** A job in SQL with the view `usage` was upgraded to one in Rust with a table `usage`. Queries got the view's last rows for ever.

**Cause.** Views come from a directory in the ledger, and are preferred to tables. Only a job in SQL wrote that directory.

**Options.** Preferring tables would hide a view behind the table of a dropped job in Rust. Preferring the newer fails on going back. Neither would give earlier epochs what they had.

**Fix.** If the ledger has a directory, any other job empties it in the first epoch of each generation (`weir/src/ledger.rs`).

**Cost.** One worker asks the catalog one question, in each generation's first checkpoint. The job in Rust must be built with this release.

**Test.** `a_job_in_rust_that_takes_over_leaves_no_views_but_in_earlier_epochs` in `sqljob/tests/stories.rs`.
