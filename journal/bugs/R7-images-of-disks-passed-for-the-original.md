# Images of whole disks passed for the original

**Found by** the project's own tests of restores (K1 to K3). Started without `weir reincarnate`, an image gave out offsets and epochs again, and could take the original's bucket or database.

**Cause.** A folder was known by times of birth, which an image keeps.

| option | outcome |
| --- | --- |
| The computer's id as part of the folder's | Rejected. A real disk that is moved would count as a copy, and so would every new container. A cloned machine keeps `/etc/machine-id` |
| **The disks' serial numbers** | Built. They move with a real disk, and a volume that is made from a snapshot has another. Under an array, one disk in common is enough |
| **A count that the computer remembers outside the folder** | Built. It shows a disk that was rolled back in place, or an image that is mounted beside its original |
| Closing the brokers when a bucket or database is newer | Not built. By then they have acknowledged records, and a copy that runs ahead could close the original |

**Fix.** `cluster/src/machine/images.rs`. Either sign gives the folder a new id, and the rule for copied folders does the rest. The note is a file of its own, which 0.2.0 ignores.

**An independent test of the fix closed two sound clusters.** Folders that are made within one tick of the kernel have one id, and so shared a count. And a reincarnated image counted on for its original.
The count is now kept under a random name, which `weir reincarnate` draws anew.

**Cost.** Two more small syncs a second on each voter's disk, on the thread that [R6](R6-copied-folders-passed-for-the-original.md) added. Moving most voters' file systems block by block while they are stopped now needs `weir reincarnate --nothing-lost`.

**Left.** A whole computer that is rolled back, or an image on another computer whose disks show no serial number. Every byte that Weir can read is then as after a power cut.
The expected failures of [the earlier attempt](snapshots-give-out-numbers-again.md) stay for that.

**Tests.** `a_disk_that_is_rolled_back_on_its_computer_is_closed`, and `only_a_folder_with_none_of_its_former_disks_lies_in_an_image` on a made-up sysfs. By hand, with ext4 on loop devices, an image and a rollback in place were closed, and a disk that was remounted or renamed was not. No real volume of a cloud was tried.
