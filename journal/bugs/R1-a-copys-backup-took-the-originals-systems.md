# A restore of a copy's backup took the original's bucket or database

**Found by** an independent test of outside systems.

**How it showed.** A backup was restored with another prefix or database, as the manual says. That copy's own backup was then restored with the original's connections file, without `--take-over`.
Its first sweep deleted the running original's objects, and none of 2,000 records could be read. With PostgreSQL it raised the fence, found the database at another epoch, and left the original shut out.

**Cause.** Each check looked for one sign of a copy, and let everything else pass. Names were compared only with the backup's own. The bucket was searched only for *higher* ids, and the copy's had jumped.
A restored cluster took every lower id for its own once it had written a flag. The sink refused only a *newer* database before its fence.

**Fix.** Each now needs proof.

| where | rule |
| --- | --- |
| `cluster/src/backups/systems.rs` | A restore writes into the catalog which systems it leaves to its forerunners. Taking one needs `--take-over`, even from a final backup |
| `Restore::check_bucket` | The folder must be empty, or hold only this backup's objects beside the flag of an interrupted restore. For a final backup it may also be one that shows this very incarnation. This needs no record, so it covers siblings and the backups of 0.2.0 |
| `catalog/src/extents/objects.rs` | The ids that a restore jumps over stay foreign until a take-over, and so hold up every sweep. It needs cluster version 2 |
| `postgres/src/recovery.rs`, `coordinator/commit.rs` | A database that is behind is refused before the fence, and no sink is fenced until all have been asked |

| option | why not |
| --- | --- |
| Only the names | A sibling's prefix is in no forerunner's catalog |
| Accept a folder that has nothing but the backup's objects | An original that has not run since looks the same |
| A folder for each incarnation | Rejected [before](reincarnated-copy-swept-the-original.md): a move would upload weeks of log |

**Cost.** A restore lists the whole folder twice, and writes one flag. To go back to a prefix that the cluster has left takes `--take-over`.

**Tests.** In `cli/tests/operate/rehearsals.rs`: `a_copys_backup_is_not_restored_into_the_originals_bucket` and `a_copys_backup_does_not_shut_the_original_out_of_its_database`.
The seeded `over_any_tree_of_copies_none_deletes_an_object_that_its_own_history_has_not_named`, in the catalog.

**Left.** A database under a name that no forerunner had, at the backup's very epoch, passes for the rehearsal's copy, though it may be the original's after a renaming.
