# Raising the cluster version under load failed a view

**Found by** an independent test of the operator's tools.

**How it showed.** Rows were sent 2 s before `weir raise-version`, and deleted 2 s after. The view had no answer until each key was sent again.

**Cause.** The raise ended the generation without a checkpoint. Up to an interval of records without stamps was read again at version 2, which cannot order those.

| option | verdict |
| --- | --- |
| A record with a stamp beats one without | Brokers hear of the raise at different times, and two without would still fail |
| Read to the end of the log at version 1 | A backlog would be taken by arrival, and give wrong rows in place of an error |
| Commit what has been read, and then lay out again | Chosen |

**Fix.** `finish_epoch` in `engine/src/coordinator/mod.rs`. It waits for 10 s at most, and not at all if the job is not running.

**Cost.** The old order applies for one more checkpoint, which is brought forward. A backlog, or a changed source that reads the records again, can still give the error. The manual says so.

**Test.** `what_was_read_before_the_cluster_version_is_raised_is_not_read_again` in `sqljob/tests/keys.rs`. The simulator starts at version 2, so it raises to the rehearsed one.
