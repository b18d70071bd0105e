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
