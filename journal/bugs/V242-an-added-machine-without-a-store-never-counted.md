# V242: an added machine without a store never counted for its roles

**Found by** an independent test of the fixes to the status. 0.2.0 has it too.

**How it showed.** m1 had one of two brokers. After `weir add m6 --roles log`, m6 served, and yet `weir drain m1` was refused for ever, with the advice to add such a machine.

**Cause.** An added machine counts only once it has come, and the only sign of that was that its store had served.

**Fix.** One without a store has come once any of its processes has a session (`has_come`, in `catalog/src/plan/change.rs`). A mark in the plan would have changed a stored format, and the sessions are there already.

**Cost.** Voters of 0.2.0 must decide alike, so it takes effect only with `weir raise-version`. Before that, give the new machine a store.

**Test.** `an_added_machine_without_a_store_replaces_a_broker_once_it_has_started`, in `cli/tests/operate/whole.rs`.
