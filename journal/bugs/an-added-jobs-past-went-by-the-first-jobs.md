# An added job's past went by the first job's

**Found by** independent tests of restores and of the ledger, at `2c403a07`.

## A named epoch gained and lost gaps

After a restore, an added job's `log_gaps` as of a named epoch changed whenever a topic was created, grown or deleted.

**Cause.** A restore gives every partition a row there, also those that are made later. So that old epochs do not change, the catalog notes after which epoch each topic came, grew and went. It did so only by the first job's epochs, and gave an added job no dates at all.

| considered | why not |
| --- | --- |
| Date topics by the index of the command, and note that index with every epoch | One date would serve all jobs. But no kept epoch has such an index, so the old dates would have to stay beside it |
| Translate the first job's epochs by their times | A guess, and safety would rest on a clock |
| **Keep the same dates for each job** | |

**Fix.** From cluster version 4, `date_growth` and `keep_gaps_of` run for every job. For an added job, making a topic is a growth from no partitions.

**Cost.** After a loss, each added job keeps an entry for each topic that is made, and the rows of deleted topics for as long as it keeps an epoch that showed them. What happened to topics before the version was raised stays undated, but those rows change no more.

## A new job's changes could not be read

In a cluster that had been restored, `_changes` of a newly added job failed with `72000`, "an upgrade changed this view". So it did for a job under a removed one's name.

**Cause.** A job in SQL took a first epoch above 1 to mean that another program had run before it. Such a job begins at a higher epoch.

**Fix.** The engine says whether the generation follows a checkpoint (`Pipeline::has_past`). A reader that goes on from an epoch of the removed job still gets its error, from the gap in the epochs. The same guess made such a job's first views wait for their backlog, as after an upgrade.

**Cost.** None. A job that was added before keeps its mark.

**Tests.** `after_a_restore_no_epoch_of_an_added_job_gains_or_loses_gaps_with_a_topic` in `catalog/src/jobs/tests/topics.rs`, and `all_changes_of_a_job_can_be_read_though_its_epochs_begin_above_a_removed_jobs` in `cli/tests/operate/added_jobs.rs`.
