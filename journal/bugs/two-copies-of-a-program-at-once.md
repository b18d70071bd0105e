# Two copies of the job's program were made at once

**How it showed.** On a very busy computer, `an_overwritten_first_program_never_takes_over` failed once: a new cluster's machine could not write `programs/…/.draft`, and `weir up` gave up.

**Cause**, from reading. A machine was still copying its first program when the catalog named it. That cancelled the wait for the copy, and so freed the lock, but not the
copying. A second copy began, and the first renamed its draft away.

**Fix.** The thread that copies holds the lock (`cluster/src/machine/programs/copies.rs`).

**Test.** That test. None forces the race.

**Cost.** None.
