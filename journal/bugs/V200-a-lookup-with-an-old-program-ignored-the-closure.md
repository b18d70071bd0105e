# With the program of 0.2.0, a closed cluster answered lookups

**Found by** reading, in a search for more of [V180](V180-holes-in-closing-a-rolled-back-cluster.md)'s kind.

**How it showed.** A cluster was upgraded from 0.2.0, and its folders were copied. The copy was closed, but `weir lookup` answered from it. `weir savepoint export` was not refused, and had not ended after 30 s.

**Cause.** Only the job's program asked whether the cluster was closed, and that of 0.2.0 does not.

**Fix.** `weir` asks before it starts the program.

**Cost.** One more short session for each lookup and export.

**Test.** The end of `a_newer_database_closes_them_though_the_jobs_program_does_not_ask_it`, in `cli/tests/operate/rollbacks.rs`.
