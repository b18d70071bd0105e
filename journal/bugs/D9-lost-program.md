# D9: the job did not start once its program was replaced, damaged or gone

**How it showed.** After a new `weir` was installed and the power failed, no machine ran billing. Copies in `programs/` that had lost the right to execute stopped the job.
With every copy deleted, the status said "All is well" until the next crash.

**Cause.** No machine copied the billing job's program, which is `weir` itself. Copies were checked only at a start, not for their mode, and never fetched from another machine.

**Fix.** One loop on each machine sees to a sound copy of every program that the catalog names, a savepoint's too (`cluster/src/machine/programs/upkeep.rs`). It looks at times and modes every
second, and at all bytes every hour. A copy is made from the running `weir`, the program's path, a running process, or another machine (`copies.rs`). Machines give it out only to those who may
administer, and it gets its name only once its SHA-256 is the catalog's. The status names each copy that cannot be made, and `weir up` waits for the first.

A hard link to `weir` would be free. But `cp` over the installed file would change the link's bytes too.

**Test.** `cli/tests/operate/lost_programs.rs`. All were seen to fail with the old program, and the three first reproductions now find the bug gone. Three tests in `upgrade.rs`
demanded that a machine without a copy waits for the file. They now demand that it fetches one, and that all wait if no machine has one.

**Cost.** Billing takes 240 MB on each computer, unless that would leave under 512 MiB: then the status warns. Machines that share a computer share one copy until `weir` is replaced.
Those that end with a test, a benchmark or the demo make none until then.

**Attack.** On real processes. A stranger, a reader and a producer got no piece of a program, and an administrator no other file, whatever the path, digest or range. With one copy gone, one damaged, one unreadable and half a draft left over,
all three were mended. A peer that lies was only read: the digest is checked. If the one copy of machines that share a computer is lost while all are down, and `weir` is replaced then too, the job waits and says why. `weir upgrade` then
brought it back, with every bill right. The three changed tests are as strict: they still demand that no other file ever runs.
