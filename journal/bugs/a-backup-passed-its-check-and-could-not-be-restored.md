# A backup passed its check, and could not be restored

**Found by** an independent test of backups and restores, at `2c403a07`.

**How it showed.** The cluster's bucket had lost an object of the log, and a backup with a schedule copied the rest. Later those records expired, and the next backup was whole. `weir restore --check` now said that every byte was sound, and the restore of the older moment was refused.

A second case had the same promise behind it. A cluster that named one program by two paths could never be restored, since the restore created one file twice. [The rolling upgrade's check](../one-release-back.md) had found and mended that already.

**Cause.** What a restore refuses was written down twice. The check asked each older moment only for missing and damaged files, and left lost objects to the summary, which the command prints for the newest moment alone.

| considered | why not |
| --- | --- |
| Have the command look at each moment's summary | That is a third list, and the next refusal would again be in only one of them |
| Have the check restore each moment into a temporary folder | A schedule may have 10,000 moments, and they share nearly all of their bytes |
| **One function for all that is refused for the backup's own sake** | |

**Fix.** `Backup::check_restorable` is the first thing that a restore does, and the check calls it for every moment. What a restore refuses because of its options or its surroundings, such as a bucket that is in use, is no fault of the backup, and stays out.

**Cost.** The check walks each moment's catalog once more. A backup that kept a moment during a loss now fails its check until that moment goes, and the message names the file to delete.

**Tests.** `a_check_finds_an_older_moment_that_lacks_them` in `simulation/tests/traps/lost_objects.rs`, and `a_program_that_was_deployed_from_two_folders_is_restored` in `cli/tests/operate/backups.rs`.
