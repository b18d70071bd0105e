# A36: a copy of PostgreSQL with edited values was accepted

**How it showed.** The job committed on a copy whose bill was 1654321 in place of 7654321.

**Cause.** Only rows were counted.

**Fix.** `counts` also keeps the sum of the rows' digests: 64 bits of SHA-256 over a row's binary form. A worker's receipt has the sum of what it copied, and publishing subtracts what it replaces or trims.
A table in a new place must match. NaN is written in the one form that a dump keeps.

**Test.** `crates/testing/tests/sinks/postgres/copies.rs`, five more harms in `a_faulty_copy_is_refused_whether_the_job_is_led_to_it_by_a_setting_or_by_its_name`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** The server hashes each copied row once in the worker's session, and a keyed row up to three times more while publishing, with one more lookup. Checking a copy hashes all of it. This was not measured.
The private tables changed; a schema belongs to one cluster, and clusters of the older format do not start.

**Attack.** Odd text, times, floats and numerics went through a dump between servers that print them differently, and kept their digests: `odd_values_keep_their_digests_in_a_dump` in `copies.rs`.
But values that were edited in place, or in a copy of the server's files, were found only at the next move by a dump.

## Edits in place

**Fix.** The coordinator scrubs the tables on a connection of its own (`postgres/src/scrub.rs`). One that differs from its digest is marked as unchecked, so the next epoch counts it and is refused.
A trigger would tell sooner, but sees neither files nor a user who disables it.

**Test.** `values_that_were_edited_in_place_are_noticed` in `copies.rs`. Seen to fail first. It now waits for the scrub, where it expected the very next epoch to be refused.

**Cost.** One connection, and at most a twentieth of one of the server's processors. While a table is read, vacuum is held back, and `VACUUM FULL` of it waits, with the job behind it.
An edit is found within 10 s, or within 20 times as long as reading all tables takes. Until then readers see it. Who edits on purpose must run `recount()`.

**Attack.** The scrub stopped a sound job after workers had committed early, because the digest that it compares with was wrong: see [C12](C12-stranger-in-postgres.md). That is mended.
Publishing, trimming, setting aside and vacuum beside a scrub were only read. Each changes rows and counts in one transaction, and the scrub reads both in one statement.
