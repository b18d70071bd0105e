# `weir upgrade` and `weir lookup` blamed the job's program while most stores were away

Found by a tester who read the code.

**How it showed.** Two stores of three were paused, and a savepoint waited for them. After a minute both commands said "the job's program does not answer".

**Cause.** The program asks for the latest checkpoint, and that answer [waits for the stores](A9-three-old-disks.md#slow-stores). The machine saw only that the program was silent.

**Fix.** The machine then asks the same (`put` in `cluster/src/job.rs`). If it gets no answer either, it names the voters and the stores. Otherwise it still says that the program may be waiting for a store, as it does for state whose copies are all away.

**Test.** `the_program_is_not_blamed_while_most_stores_are_away` in `cli/tests/operate/upgrade.rs`. The failure was seen by hand, with the same pauses.

**Cost.** That error comes 15 s later.

**Attack.** Somebody who had not written the fix paused two stores of three. The old build blamed the program. The new one named the voters and the stores, after 75 s for a look-up and 91 s for an upgrade. Look-ups that had to wait for their turn said the same after 150 s.
Once the stores were back, the job went on and a look-up was answered. Nothing new was found.
