# `weir set` accepted another incarnation's bucket or database

**Found by** an independent test of outside systems.

**How it showed.** A restored copy was given the original's prefix, and the original's job stopped. The original was given a rehearsal's database, and stopped too.

**Cause.** Each check looked one way: the bucket's only for newer objects, and the database's only for an older head.

**Fix.** A new folder is listed whole, and judged as in [a restore](R1-a-copys-backup-took-the-originals-systems.md), by `Extents::sign_of_another`.
A database is refused if its fence is beyond the job's generation (`Sink::last_fence`), or if it has gone on from the job's latest epoch with a jump.

| option | why not |
| --- | --- |
| Demand that the database's head equal the job's | The job may be running while only its password changes |
| Ask the catalog by a new query | It would wait for cluster version 2. A copy of the catalog does not |

**Cost.** A change of the bucket's folder lists it once, and copies the catalog if it is not empty.

**Tests.** In `cli/tests/operate/rehearsals.rs`: `a_copy_is_not_led_to_the_originals_bucket_by_a_setting` and `the_original_is_not_led_to_a_rehearsals_database_by_a_setting`.

**The fix refused too much**, as an independent test of it found. A reincarnated cluster whose bucket was lost could not be led to an exact copy, which has no object of the new incarnation.
Such a folder now passes if it has an object that the cluster needs, none that is foreign, and a name that no restore has left to a forerunner. It must also have the present bucket's name and prefix, or nothing that the cluster may delete.
So a copy under another name is still refused after `weir take-over`: the check cannot tell it from the original of a cluster that 0.2.0 restored.
By reading, PostgreSQL's checks ask for no sign of the present incarnation, and so lack this mistake. The test is `a_reincarnated_cluster_is_led_to_a_copy_of_its_lost_bucket`.

**It also accepted too much.** A copy from a backup of 0.2.0 notes no foreign ids. Once its objects were copied to the original's prefix, they vouched for the whole folder, and the copy deleted the original's log.
Under a name that a restore has left to a forerunner, each object is now judged alone, even after `weir take-over`. The test is `a_copys_own_objects_do_not_vouch_for_the_originals_folder`.
The original may also have moved to another prefix since the backup. So under any name, an object from before this incarnation is a sign if it is newer than all of those that the cluster needs, and the present folder lacks it.
The same test shows that. It can refuse a move just after a restore, if the old folder was swept after it was copied.
