# D21: a trigger or a full disk in PostgreSQL was said to wedge a decided epoch

**How it showed.** It was only read. With a trigger that raises an error, an index whose expression fails, or no room to extend a file, publishing does fail after the decision.

**Cause.** The server refuses the job's writes, so no protocol could commit. But nothing is wedged: the epoch's transactions are committed before it is published, so it lies in ordinary rows.
The job says the server's words and keeps trying. It goes on once the cause is removed, or on a dump in another server. So this is not a bug.

A sibling was one: a trigger `BEFORE` each row, a rule, or row security can change or drop the job's rows without an error, and the digests are taken afterwards.

**Fix.** The rehearsal refuses those three on the job's tables, before anything is prepared (`postgres/src/rehearsal.sql`).

**Test.** `crates/testing/tests/sinks/postgres/refusals.rs` has a test for each of the three causes. A limit on the size of files stands for the full disk.
`nothing_is_prepared_that_could_not_be_published` in `readiness.rs` has three more harms, and was seen to fail first.

**Cost.** Such triggers, rules and row security are refused, even harmless ones. Triggers `AFTER` a row or for a statement are not.

**Attack.** A trigger `AFTER INSERT` on `NAME_changes` was let through, and ran for undecided rows. It is now refused too: see [A25](A25-old-copy-rolls-back-epoch.md#attack-on-setting-an-epoch-aside).
