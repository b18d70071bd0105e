# A rolling restart cut off the answer to an upgrade

**How it showed.** `a_rolling_restart_says_that_it_waits_for_a_job_that_cannot_run` failed once: `weir upgrade` said "this machine is stopping", though the upgrade was made.

**Cause.** The upgrade mended the job, so the restart that had waited for it went on. The machine that owed the answer restarted before the first checkpoint.

**Fix.** A machine takes its turn only once it has answered its upgrades (`cluster/src/machine/restart.rs`).

**Test.** That test, unchanged. No test forces the race, and nobody has attacked the fix.

**Cost.** Each machine's restart begins 0.3 s later, or when the upgrade ends.

**Left.** Any other request, and an upgrade that begins in the last moment, is cut off as by a crash.
