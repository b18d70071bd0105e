# A savepoint lacked acknowledged records, and one more epoch followed it

**Found by** the check of the promises (`postgres --seed 11001`, K51): a dump made after a savepoint was an epoch old. Reading had found that a savepoint can lack the last second (K62), and a test that it lacks [any backlog](savepoint-lacks-records.md).

**Cause.** The catalog pinned whichever checkpoint completed next, even one whose barrier came before the request. The coordinator then hurried another all the same.

| option | |
| --- | --- |
| Pin the first checkpoint that begins after the request | A barrier does not wait for unread input |
| The command takes, checks and deletes until one fits | Only the job's program can ask its sources, and a command that is killed leaves a short savepoint |
| **The coordinator asks the sources where they end, and marks the first checkpoint that has got there** | |

**Fix.** `coordinator/machine/savepoints.rs`. `CompleteCheckpoint` says which request it answers, and pins nothing if a newer one has come. It needs cluster version 2, and a job that was built again.

**Cost.** A savepoint takes as long as the backlog, with a checkpoint every 0.2 to 5 s meanwhile. It waits for a source that is down. So that a job can still leave an input that is gone, `--latest` keeps the latest checkpoint.

**Tests.** `crates/testing/tests/upgrades/savepoints.rs`, and `no_checkpoint_is_brought_forward_to_follow_that_of_a_savepoint`.

**Left (K15).** A record that is acknowledged after the export has ended is in no savepoint. Only stopping the producers prevents that.
