# A command missed the reset of its connection

**Found by** the promise check.

**How it showed.** `weir savepoint take` and `delete` hung for 150 s under resets of connections. That run was not repeated, so the cause is by reading.

**Cause.** A machine answers either within 105 s. But a command that waits sends nothing, so if the reset is lost it waits out its own ten minutes. Only the connections of a secured cluster had keepalives.

**Fix.** Those of an open cluster are probed every 5 s. A machine that has lost the connection answers the probe with a reset.

**Test.** `a_command_probes_the_machine_whose_answer_it_awaits`.
