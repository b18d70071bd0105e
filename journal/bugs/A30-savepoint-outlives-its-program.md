# A30: an upgrade deleted the only program that could export a savepoint

**How it showed.** After an upgrade that dropped a state, a savepoint was still listed, and nothing could read it.

**Cause.** Machines kept copies only of the job's present and next program.

**Fix.** They keep those of the savepoints too, until these are deleted (`cluster/src/machine/programs/`). If the program is `weir` itself, a
savepoint makes them copy it. With `--dir`, an export finds those copies by itself. [D9](D9-lost-program.md) says how they are checked and fetched.

**Test.** `a_savepoint_keeps_its_program_through_an_upgrade_that_drops_a_state` in `cli/tests/operate/programs.rs` failed without the fix.
The first reproduction now exports.

**Cost.** One copy on each machine for each program with a savepoint: about 30 MB for a job's own, and 240 MB for `weir`.

**Attack.** Read, and seen to copy `weir` when a savepoint is taken. Nothing was found.
