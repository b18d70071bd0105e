# V5: a restore with the old file waited for a removed voter

**Found by** an independent test of the operator's tools.

**How it showed.** After m1 had been replaced by m4, a final backup was restored on the cluster's three hosts with its `cluster.toml`, as the runbook says. It waited for m1 for ever, and the backup was used up.

**Cause.** A restore founded the cluster from the file alone, though the manual lets the file go stale.

**Options.** A refusal would keep the backup, but add a step to documented use. Founding anew from the machines that are left would give the voters other slots than the file has, so commands and empty machines would not find them.

**Fix.** If the file is of the backup's own deployment, and lists a machine that was removed, the restore keeps the backup's machines and votes, and leaves that plan in each folder. Restoring the removed machine is refused, with the names of the right ones.

**Cost.** A backup's point has one more field, with a default. To restore on the founding hosts after one was removed, describe them with `weir configure --from`.

**Test.** `operate::votes::a_restore_with_the_old_file_has_the_machines_and_votes_of_the_backup`.
