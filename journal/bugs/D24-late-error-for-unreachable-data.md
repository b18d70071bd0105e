# D24: a statement that could not reach its data failed after 27 s, and not 20

**How it showed.** P20 broke in `promises/check run firewalls --seed 12` on `d977899`, at a load average of 155 to 310 on 32 cores. While one machine lost its large packets, three statements there got `57P03` after 26 or 27 s.

**Cause.** The 20 s ran for each read, and that hid three delays.

- Reads that got through late did not count against a later one that never did. This fits the three statements, but the logs do not prove it.
- A read's time began only when it had one of its user's 32 turns, which other stuck reads held for 20 s each.
- A read that failed was reported to the query's process, whose own report then waited behind all the reads that it had asked for. This was only read.

**Fix.** A statement has one `Patience` of 20 s (`sql/src/source/patience.rs`), which runs down while it waits for any read, or for a turn. Each 100 kB that arrives gives a second back, and any rows
leave at least 10 s, so a statement that makes progress goes on. When it runs out, or one read has taken 20 s, the node ends the statement itself.

**Test.** `statements_that_cannot_reach_their_data_fail_after_one_wait_and_not_one_for_each_read` in `crates/cli/tests/sql/limits.rs` pauses all stores under four statements of 40 scans.
Its fixture cannot write the old formats, so a script did the same on a cluster of `6ce34e4`. There two of the statements were still waiting after 39 s. Now all fail after 20 s.
With a first form of the fix they took 30 s, since a plan that came from the cache counted as progress.
The tests in `patience.rs` cover slow reads, which were not tried on real processes. The checker's `firewalls` was not run again.

**Cost.** A statement that has already waited 10 s for little data now fails if nothing arrives for 10 s, and not 20. A read ahead that fails ends its statement, even if a `LIMIT` would not have needed it.

The 20 s are those of waiting for data. A statement that was computing, or reading well, until the fault began, is that much older when it fails. So is one that waited for a place among its user's 32 queries.

**Attack.** Only read. A statement that gets rows at least every 10 s never fails. But the wait for a turn now counts though the stores are sound, and a user's 32 statements can queue 2 GB of reads.
If that queue takes over 10 s, a new statement waits in it once for its plan and once for its rows, and gets `57P03` where it was only slow before. That is a further cost, within P20.
