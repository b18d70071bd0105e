# D14: no eviction under a group role, and a stale count of workers

**How it showed.** With `ALTER ROLE weir SET role = owners`, one silent worker stopped the job. And after a rescale to two workers, a server with room for three was refused.

**Cause.** A group may neither end nor see its member's sessions. And the count came from the coordinator's launch.

**Fix.** Both statements run as the user who logged in. Each recovery takes the count from the plan, and gives it to `settle`.

**Test.** `crates/testing/tests/sinks/postgres/roles.rs`, `a_job_that_acts_as_a_group_can_end_the_sessions_of_its_old_workers`, and in `recovery.rs`, `the_server_needs_room_for_the_workers_of_the_plan_and_not_for_those_of_the_launch`.
Seen to fail first. Both first reproductions now find nothing.

**Cost.** None.

**Attack.** Only read. Nothing was found.
