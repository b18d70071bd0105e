# C17: timers at their key's own time took quadratic time

**How it showed.** 100,000 timers under the key `(tenant, deadline)`, each for its deadline, took 34 s to set and restore.

**Cause.** A pair's hash was `first ^ rotated(second)`, so equal `b` and `c` cancelled in `((a, b), c)`.

**Fix.** The first part is multiplied before the second is added. The hash is only used in memory.

**Test.** `equal_parts_of_a_key_do_not_cancel_in_its_hash` in `catalog/src/token.rs`. It failed before. The first reproduction passes.

**Cost.** One multiplication.

**Attack.** Only read. The hash has three users, and none saves or sends it.
