# With the program of 0.2.0, `weir lookup` answered from a closed cluster

**Found by** reading, in a search for more of [V180](V180-holes-in-closing-a-rolled-back-cluster.md)'s kind.

**Cause.** Only the job's program asked whether the cluster was closed, and that of 0.2.0 does not.

**Fix.** The machine asks before it starts the program (`cluster/src/job.rs`).

**Cost.** One more short session for each lookup.

**Test.** The end of `a_newer_database_closes_them_though_the_jobs_program_does_not_ask_it`, in `cli/tests/operate/rollbacks.rs`.
