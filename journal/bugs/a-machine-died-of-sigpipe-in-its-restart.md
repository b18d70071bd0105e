# A machine died of SIGPIPE in its turn of a restart

**Found by** an independent test of operations, at `2c403a07`, which held the supervisor's first thread for 0.5 s before its `exec`. Without that it did not show in 89 turns. It is probably the restart that once never ended in `changes_that_are_struck_halfway_are_finished_and_cost_no_bill`, whose machine also logged "restarting, as the plan asks" and nothing more.

**Cause.** The standard library's `CommandExt::exec` sets SIGPIPE back to its default, and only then enters the kernel. The threads of the console and of the prober still run meanwhile. They write with `writev`, which has no `MSG_NOSIGNAL`, so a peer that had hung up killed the process.

| considered | why not |
| --- | --- |
| Ignore the signal again in `pre_exec` | That runs after the reset, so the gap only gets shorter |
| Stop the other threads first | Each thread that is added later would have to know of it |
| **Call `execve` directly** | |

**Fix.** `execute` in `cluster/machine/restart.rs` leaves signals alone. The next run would ignore SIGPIPE anyway, and the processes that it starts get the default back as before. No other code calls `exec`.

**Cost.** One `unsafe` call. The fix lies in the program that is being left, so the restart from an older release still has the gap.

**Test.** `sigpipe_stays_ignored_while_a_machine_becomes_its_next_run` in `cli/tests/operate/restarts.rs`.
