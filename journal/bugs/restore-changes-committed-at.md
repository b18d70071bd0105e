# A restore gave the backup's last epoch another `committed_at`

**How it showed.** The promise check took a backup after an epoch was decided, and 41 ms before it was committed. The restored cluster committed it again 16 s later, and readers saw both times.

**Cause.** The time was that of the commit, which is the one step of an epoch that a copy can do over.

**Fix.** The decision notes its time in the catalog, and the commit uses that. So `committed_at` is now earlier than the first moment at which the epoch can be read: by the commit's few milliseconds, or by a recovery.
No figure of lag in the benchmarks or the checks comes from that column. An epoch with no checkpoint, as in the ledger's own tests, keeps the time of its commit.

| also considered | why not |
| --- | --- |
| A backup waits for the commit | It would stall whenever the job does, and a copy of stopped folders has the same gap |
| Fix the time only while a backup runs | The same copies, and two meanings for one column |

**Test.** `a_copy_from_between_a_decision_and_its_commit_gives_the_epoch_the_same_time` gave 1,041 and 17,000 before the fix.
