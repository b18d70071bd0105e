# A rehearsal took the ports of a cluster whose folder was renamed

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster was renamed and stopped. A rehearsal got its ports, acknowledged a producer's records, and was deleted with them.

**Cause.** A path that led nowhere was taken for a deleted cluster.

**Fix.** Deletion must be shown (`cluster/src/local/anchors.rs`). A backup gives the folder an empty file with a hard link outside it, and the file system counts the names. A restored cluster and a copy that is started get one too.
The ports are free only if every folder that has had them is down to one name. A link that is missing or out of reach shows nothing.

| option | why not |
| --- | --- |
| Take ports only with `--take-over` or a final backup | Simpler, and it would close what is left. But the manual promises them after a deletion, and `scripts/restore-drill` relies on it |
| Note the new path at each command | A folder can be renamed after its last command |
| Search for the folder | It may be anywhere, or unmounted |

**Cost.** An empty file in `/var/tmp/weir-UID`, or beside the folder if that is on another file system. A backup of 0.2.0 has no anchor, so its restore needs `--take-over` for the ports.

**Test.** `a_restore_takes_the_ports_of_a_deleted_cluster_and_not_those_of_a_renamed_one`, in `cli/tests/operate/rehearsals.rs`.

**Left.** `mv` to another file system copies and deletes. Until the copy is first started, the cluster counts as deleted.
