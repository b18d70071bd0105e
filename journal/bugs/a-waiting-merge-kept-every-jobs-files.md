# A merge that waited kept every job's retired files

**Found by** two independent tests, of disks and of networks, at `2c403a07`.

**How it showed.** The disks were full, and the operator removed a job that took half of them. Not a byte was freed, and nothing committed again. In the other case one machine could not reach the others' stores, and expired files piled up on all disks for as long as that lasted.

**Cause.** A merge keeps a snapshot, which pins a version, and one pin holds back the retired files of all jobs. Its writes wait for room or for stores without end. So it waited for the very room that it kept from being freed.

| considered | why not |
| --- | --- |
| Pin only the merge's own inputs | It needs a new format, and the merge would still hold its claim and its half-written files |
| Have the appender fail when stores are lacking | A read or the cache's disk can hang too |
| One fixed timeout | On very slow stores no merge would ever end, and a merge of hours would be lost to a short fault |
| **Give up when no step has been made for a while** | |

**Fix.** `ledger/maintenance/bounds.rs` watches each merge. It gives up after 10 s without a step. While there is room for input, it also waits for a quarter of the time that it has worked. The limit doubles for a table whose merge ran out of it. The node then leaves that table to others until it has made a small write, and holds nothing while it waits for that. Without this rest, a node that is cut off would claim the same merge again and again.

**Cost.** A fault that holds a short merge up for 10 s now costs that merge's work.

**Test.** `a_merge_that_cannot_write_keeps_no_files` in `ledger/tests/simulated/room.rs`.
