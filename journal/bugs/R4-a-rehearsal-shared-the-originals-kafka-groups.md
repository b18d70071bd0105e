# A rehearsal shared the original's groups in Apache Kafka

**Found by** an independent test of outside systems.

**How it showed.** A job had rightly stopped because Kafka was restored. A rehearsal committed the log's end to the same witness groups, so the original went on, and skipped 50 records. A rehearsal also moved the group that shows the job's progress.

**Cause.** The groups were named by the cluster's id and a setting, and a restore keeps both.

**Fix.** Witness groups end in the incarnation, so no two clusters share them, whatever the operator says. Checkpoints already name the group that vouches for them, so the first check still asks the forerunner's.
A restore keeps `kafka.group` only if the original is replaced. Otherwise it appends `-restored-` and part of its mark, which Kafka's rights by prefix still cover.

| option | why not |
| --- | --- |
| Refuse, as for a bucket | A plain restore of such a job is documented, and nothing needs to be taken from anybody |
| Only another `group` | A reincarnated copy of the folders would still share the witnesses |
| Only the incarnation | A backup of 0.2.0 brings a program that does not know of it. So a cluster with no `group` gets one. At first only one of version 1 did, and an independent test then hid a loss again, since the program outlives `weir raise-version` |

**Cost.** Two more groups for each incarnation. After a real loss on real machines, the old `group` moves only with `--take-over`, or once it is set again. The restore says so.

**Test.** `a_rehearsal_commits_to_none_of_the_originals_groups_in_kafka`, in `cli/tests/operate/rehearsals.rs`. `a_restored_job_does_not_pass_a_deletion_that_compaction_has_removed` has a cluster with no `group`.

**Left.** A program that was built with 0.2.0 shares the witnesses after `weir reincarnate`.
