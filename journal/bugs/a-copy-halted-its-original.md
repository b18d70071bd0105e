# A copy that had run for a moment halted its original

**Found by** an independent test of backups and restores, at `2c403a07`.

**How it showed.** A stopped cluster's folder was copied, and the copy was started. It was closed, as promised, and was thrown away. The untouched original then said that its metadata had gone backwards, and served nobody. There were two ways to get there: `weir backup --follow` was running, or both folders were started at the same moment.

**Cause.** A closed copy still elects a leader and ends sessions, so its catalog has changes that the original lacks. Whoever has heard of such a change proves to the original that it has lost something. The follower heard of them, since the copy has the original's ports, and it also wrote the copy's catalog into the backup. With two starts at once, each machine's ports went to whichever came first, and the original's machines joined the copy.

| considered | why not |
| --- | --- |
| The follower leaves, and joins anew, once it sees that the cluster is a copy | That was the first plan. But the follower looks only every ten seconds, and its heartbeats learn the position before that. Joining anew learns it again. It would also leave every other tool as it was |
| Tools never testify | A running backup may be the only witness when all disks go back |
| Mark a copy's timeline, so that the original knows its positions for harmless | That changes the catalog's format, and would help only after the version is raised |
| **A closed copy tells tools of no position** | It needs no new message, and protects tools of older releases too |
| Each machine holds a lock for its cluster while it runs | The lock would have to pass through a rolling restart, and machines that run already have none |
| **Starts take turns, and each leaves the name of its folder** | |

**Fix.** While the catalog may be behind, a voter answers a tool with the position that the tool already had (`Voter::hides_position_from`). A backup copies nothing from such a cluster, and a follower waits for the original.

Each start of a local machine locks a note in `/var/tmp/weir-UID` that is named after the cluster's ports and its network namespace. If the note names another folder, and any process runs there, the start is refused. A process shows as soon as it is spawned, long before it listens, which was the gap.

**Cost.** A closed copy can no longer be backed up. Open it first, or copy its folders. Each start of a local machine takes a lock and syncs two folders.

**What is left.** Copies that are started by different users, or on several computers with the same addresses, can still mix.

**Tests.** `cli/tests/operate/copies.rs` has one for the follower, one for any tool, and one for the two starts.
