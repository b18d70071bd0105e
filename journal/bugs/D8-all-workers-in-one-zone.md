# D8: nobody took over from the only zone with workers

**How it showed.** Five zones and one worker. Its machine died, and nothing committed until an operator acted. The same held for one broker.

**Cause.** Workers are dealt only by a change, and nothing looked at the zones of any role.

**Fix.** If all workers could be lost together, a machine elsewhere runs a spare (`Blueprint::spare_worker`). It has no place in the plan,
so the coordinator takes it only as a last resort, as it did any unwanted worker. Founding and drains refuse a shape whose brokers, ledger nodes,
coordinators or room for workers lie in one zone, or whose stores lie in two.

**Test.** `cli/tests/operate/shapes.rs`: `the_only_worker_is_replaced_when_its_machine_dies`, seen to fail with the spare
taken out. `catalog/src/extents/tests/survival.rs`: `a_drain_leaves_no_role_in_a_single_zone`, seen to fail with the fix taken out.
The simulator's operator now rescales five zones to one worker too.

**Cost.** One idle process in such a cluster. From three machines on, `--brokers 1` and `--ledgers 1` are refused, as is
`--no-workers-on-voters` on six.

**Attack.** A machine that was added and had never joined counted as the second broker, so the real second could be drained. Now it counts only once
its store has joined (`an_added_machine_is_a_second_broker_only_once_it_has_joined`, seen to fail first).
