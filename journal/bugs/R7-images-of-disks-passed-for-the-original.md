# Images of whole disks passed for the original

**Found by** the project's own tests of restores (K1 to K3). Started without `weir reincarnate`, an image gave out offsets and epochs again, and could take the original's bucket or database.

**Cause.** A folder was known by times of birth, which an image keeps.

| option | outcome |
| --- | --- |
| The computer's id as part of the folder's | Rejected. A real disk that is moved would count as a copy, and so would every new container. A cloned machine keeps `/etc/machine-id` |
| **The disks' serial numbers** | Built. They move with a real disk, and a volume that is made from a snapshot has another. Under an array, one disk in common is enough |
| **A count that the computer remembers outside the folder** | Built. It shows a disk that was rolled back in place, or an image that is mounted beside its original |
| **Closing the cluster when its bucket or database is newer** | First rejected: by then brokers have acknowledged records, and a copy that runs ahead could close the original. Built later, with an answer to each: see below |

**Fix.** `cluster/src/machine/images.rs`. Either sign gives the folder a new id, and the rule for copied folders does the rest. The note is a file of its own, which 0.2.0 ignores.

**An independent test of the fix closed two sound clusters.** Folders that are made within one tick of the kernel have one id, and so shared a count. And a reincarnated image counted on for its original.
The count is now kept under a random name, which `weir reincarnate` draws anew.

**Cost.** Two more small syncs a second on each voter's disk, on the thread that [R6](R6-copied-folders-passed-for-the-original.md) added. Moving most voters' file systems block by block while they are stopped now needs `weir reincarnate --nothing-lost`.

That leaves a whole computer that is rolled back, or an image on another computer whose disks show no serial number. Every byte on them is as after a power cut.

**Tests.** `a_disk_that_is_rolled_back_on_its_computer_is_closed`, and `only_a_folder_with_none_of_its_former_disks_lies_in_an_image` on a made-up sysfs. By hand, with ext4 on loop devices, an image and a rollback in place were closed, and a disk that was remounted or renamed was not. No real volume of a cloud was tried.

## Whole computers

**How it showed.** The job of a rolled-back cluster refused its newer bucket or database, but its brokers acknowledged records at used offsets, and its ledger showed an old epoch.

**Fix.** `catalog/src/incarnations/outside.rs`. When most voters have restarted, the catalog holds back appends, new objects, pins and brokers' questions about ends, until each outside system has been heard.
Brokers and coordinators list the bucket, and coordinators ask PostgreSQL for its last epoch. They report what they saw, and the catalog compares, so a slow reporter cannot mistake the cluster's own progress.
Anything newer closes the cluster as a copy is closed. Only `weir reincarnate` opens it, and that jumps above what was seen.

| choice | why |
| --- | --- |
| Hold, and do not only close | Producers that retry reach a broker before any listing is back |
| Hold for at most 3 s if a system is away, and 15 s if no process speaks for it | A restart must not depend on either. A late answer still closes the cluster |
| A system counts only until it has been heard once after a start | What appears later is a copy's work, and must not close a running original |
| Objects of a later incarnation close nothing [until it takes over](V182-a-take-over-hid-a-rollback.md), and nothing closes a cluster after its final backup | The first may be a rehearsal's, with other numbers. The second must go on serving its readers |
| Epochs count, and fences do not | A snapshot that only raised the fence would close the right disks |
| Deleting the newer objects does not open it | Readers have still seen the lost future |
| Apache Kafka's witness groups are not asked | They hold how far a *worker* has fetched, which is beyond the checkpoint after any plain crash too. `kafka.group` may be reset by its user. A group that held the epoch would do, and was not tried |

**Cost.** Nothing for a reading. At a cold start, two LISTs for each broker and coordinator, a connection for each coordinator, and up to a second for a held command to be sent again. It needs cluster version 2.

**Tests.** `traps::rollbacks` in the simulation, with the old behaviour as the planted bug `outside-systems-are-not-asked`, and `operate::rollbacks` on real processes, with PostgreSQL and with S3.
`a_job_does_not_start_on_a_bucket_that_knows_more_than_the_voters` demanded that the cluster go on once the newer object was deleted. It now demands that it stay closed, and go on after the operator's word.
`nothing_moves_to_a_bucket_that_knows_more_than_the_voters` demanded the same. Its object is now a later incarnation's, which closes nothing, so it still tests the uploads' own check.

**Left.** All four expected failures stay, since in none does anything outside differ from a power cut: [two](snapshots-give-out-numbers-again.md) have no bucket or database, and in those of [A25](A25-old-copy-rolls-back-epoch.md) and [A26](A26-sweep-with-old-disks.md) the clone is as new as they are.
Records that are acknowledged while the system is away, or by machines that are resumed with their memory, still get used offsets.
