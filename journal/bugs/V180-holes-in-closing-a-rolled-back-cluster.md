# A newer database closed no cluster whose job had the program of 0.2.0

**Found by** an independent test of the fix for [R7](R7-images-of-disks-passed-for-the-original.md#whole-computers).

**How it showed.** A cluster with PostgreSQL was upgraded from 0.2.0, and its whole computers were later rolled back. The job said that the database was newer, but an offset was acknowledged twice.

**Cause.** Only the job's program asked the database, and an upgrade of Weir leaves that program as it is.

**Fix.** Brokers ask too (`cluster/src/database.rs`), as they already list the bucket. Their answer and the coordinators' are awaited separately.
With one standing for both, a broker's answer would have shut out that of a job's own sinks, of which brokers know nothing.

**Cost.** One short connection for each broker, at a cold start. It needs cluster version 2.

**Test.** `a_newer_database_closes_them_though_the_jobs_program_does_not_ask_it`, in `cli/tests/operate/rollbacks.rs`.
