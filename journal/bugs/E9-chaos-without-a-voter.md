# E9: `weir chaos` broke off with more than five machines

**How it showed.** It ended with "No such file or directory" when it corrupted the disk of a machine without a voter.

**Cause.** It listed that machine's folder `meta/`.

**Fix.** It skips the folder if there is none.

**Test.** No test of its own. The reproduction was not run again.

**Cost.** None.

**Attack.** Not tried.
