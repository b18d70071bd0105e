# D9: the job does not start once its program is replaced, damaged or gone

**How it showed.** After a new `weir` was installed and the power failed, no machine ran billing. Copies in `programs/` that had lost the right to execute stopped the job.
With every copy deleted, the status said "All is well" until the next crash.

**Cause.** No machine copies the billing job's program, which is `weir` itself. Copies are checked only at a start, not for their mode, and never fetched from another machine.

**Not yet tried.** Always copying `weir` takes 240 MB on each machine, so it must give way on a small disk. The rest needs a check now and then, and a way to fetch a copy.

**Test.** Three scripts in `bugs/operations/`, expected to fail.
