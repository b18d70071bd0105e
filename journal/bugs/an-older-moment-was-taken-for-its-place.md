# The facts of an older moment were taken for those of its place

**Found by** an independent test of backups and restores, at `2c403a07`.

**How it showed.** A cluster was secured after its first backup. Going back to that moment made an open cluster, and said nothing. And during a move by a final backup, a rehearsal with `--jump --at TIME` took the original's ports and used up the final backup. It acknowledged the 100 records of a waiting producer, which were then deleted with the rehearsal.

**Cause.** `Backup` is one point, and it answered every question from that point. But whether the cluster is secured, where its folder is, and whether its clients are waiting for a move are questions about the present, which only the newest point can answer. An older moment is never final, so it could not be the rehearsal of a final backup.

| considered | why not |
| --- | --- |
| Secured if either point was | A cluster that was opened on purpose could then not go back with its own `cluster.toml` |
| Count only `--jump --at` as a rehearsal | An older moment always jumps, so the option says nothing more. The loss is the same without it |
| Refuse older moments while a final backup is unused | Going back needs just that state, since the original is closed before its later records are copied |

**Fix.** The circumstances, and whether a final backup awaits its successor, come from the newest point. While it waits, an older moment gets the original's ports only with `--take-over`.

**The same mistake elsewhere.** A restore asks before it takes the original's bucket, database or group, and it took their names from the moment too. If the original had moved since, `--connections` could name the very systems that it now uses. The names of both points now count.

**Cost.** None.

**Tests.** `a_moment_from_before_the_cluster_was_secured_is_restored_secured` in `cli/tests/operate/mistakes.rs`, and `an_older_moment_leaves_the_ports_and_the_final_backup_to_the_move` in `rehearsals.rs` beside it.
