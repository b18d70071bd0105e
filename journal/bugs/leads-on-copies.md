# Leads on copies, and on the operator's tools

## Reproduced and fixed

[`weir verify` after a final backup](V102-verify-waited-on-a-closed-cluster.md), and [hosts files, gzip and Parquet](V104-files-refused-for-a-false-cause.md).

## Ruled out

| lead | evidence |
| --- | --- |
| A restore over tombstones that Apache Kafka has compacted keeps deleted rows | The job stops at the removed offset, and names it. `a_restored_job_does_not_pass_a_deletion_that_compaction_has_removed` shows that with Apache Kafka |
| Folders of a final restore that are copied before their first start pass without a jump | The copy is closed, and the restored folder starts: `nor_is_that_of_a_final_restore_which_has_never_started` |
| `weir verify` cannot check a cluster that imported files | It says "cannot check" at once, as the manual promises (N61) |
| Deleting the old witness groups after an export stops the new job | By reading: it does, until the new job's first checkpoint, and must, since a restored Kafka looks the same. It skips nothing, and names the command that mends it. The manual's advice was wrong for imports, and now says how long to keep the groups |
| An added voter with an empty disk stays down after a blackout | An added machine that is not in `cluster.toml` exits if no quorum answers within 5 s, and says to try again. It cannot tell itself from a mistyped name. `weir@.service` starts it again each second, and the test's harness did not. By hand, an added machine without a vote exited so, and joined at its next start |

## Read, and left as they are

None of these was reproduced or attempted again.

| lead | why |
| --- | --- |
| K14: an original deletes what a copy that has never started needs. The operator's word is believed | Copying stopped folders changes nothing that the original can see, and it must delete what is dead. The copy then refuses, and gives no wrong answer. A false `--nothing-lost` is now [caught by a newer bucket or database](R7-images-of-disks-passed-for-the-original.md#whole-computers) |
| K45, K81: voters wait after a restore that overlooked a machine | To go on without it, the others would have to ignore the very sign by which they notice old disks. They wait, lose nothing, and their logs name the machine: see [the attempts](attempts-on-incarnations.md) |
| K57: `weir verify --part` cannot resume | A missing feature. The options exclude each other, so no verdict is wrong |
| K60: a restore does not take PostgreSQL back | That is what is promised (N60), and the job stops |
| K93: a backup can lack its program | It takes a deletion by a backup that was taken for dead, after an upgrade and its reversal. `--check` and a restore name the missing file, and the next pass copies it |
| K93: a disk that is put back after retention, and a second restore of Kafka | The first needs all replicas lost. The second is a loss that spares the groups, for which [no fix exists](A35-restore-of-kafka.md) |
