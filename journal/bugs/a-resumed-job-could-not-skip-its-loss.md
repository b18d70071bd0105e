# A resumed job could not skip its loss

**Found by** a review of [the fix that makes a resumed job stop at lost records](three-doubts-about-upgrades.md), which left three doubts. We tried the first on real processes, in five ways.

## `weir skip-lost` did nothing in a new source's first read

An upgrade gave a job a new source. The job read a part of it, stopped for its budget, and was resumed after the rest had expired. It stopped, rightly, and advised `weir skip-lost`. That waited for a minute and failed.

**Cause.** Once a checkpoint has the topic, a source that is still catching up counts as reading it again, from a position that is kept with the offset. Skipping moved the offset, and left that position among the expired records.

**Fix.** A position that was level with the job's offset moves with it (`after_skipping`).

A position that is further back stays. That is a backfill: a new view, a changed source or a second one that reads what older views already have. We considered letting it skip too. But the view would then disagree with its neighbours for good, and `log_gaps` cannot say that only some views lack a record. The manual promises that a view gets all of its past. Cancelling or leaving the view out worked in each case, and the error now says so.

## A job that stopped at version 3

That version noted nothing for a job with a checkpoint, so after `weir raise-version` it could still begin a new source after its expired records. What was there at the stop cannot be found out. So such a job now takes all that its topics have ever lost for lost since. That matters only for a topic that its checkpoint lacks, or whose first read was not over. It may stop for records that were gone before it was added, and `weir skip-lost` then lists too many.

A job without a checkpoint has a sum of its topics' losses. If that is unchanged, it goes on. If not, it used to be refused for good, and can now skip.

## A source without a primary key

With `compacted = 'allow'`, it was stopped because it might have missed a deletion, which it cannot have. It now keeps its excuse. Nor does a compaction count any more that has not reached the offsets which the job held.

**Cost.** None that we know of.

**Tests.** `a_job_that_stopped_in_a_new_sources_first_read_can_skip_what_has_expired_since` in `cli/tests/operate/added_jobs.rs`, `a_job_that_stopped_at_the_third_version_hears_of_what_has_expired_when_it_resumes_at_the_fourth` in `catalog/src/jobs/tests/budget.rs`, and the tests in `engine/src/resuming.rs`.
