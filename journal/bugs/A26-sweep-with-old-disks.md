# A26: with old disks, the sweep deleted what the right disks need

**How it showed.** The job refused to start and advised putting the right disks back, but meanwhile deleted the newer state from the bucket. This is also A38's "the sweep takes objects newer than the catalog".

**Cause.** Objects took their ids from the counter of the log's extents, which went on. Each newer object that it passed counted as dead. And the sweep ran whatever the check had found.

**Fix.** Objects have a counter of their own, which stands still while the job does. The check lists what comes after it. A coordinator sweeps only after a recovery has succeeded, and each sweep
first repeats the check: it deletes nothing, and reports, while the bucket has an object that the catalog never named.

**Test.** `crates/simulation/tests/traps/bucket.rs`, `nothing_is_swept_from_a_bucket_that_knows_more_than_the_voters`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One more LIST for each sweep. The voter's journal has format 4.

**Attack.** Only read. Nothing was found.

## A copy that runs beside the original

**How it showed.** Two copies that started from the same state named the same objects, and overwrote each other's with valid checksums. So a restore could read the other's state.

**Cause.** An id was only a counter. And each sweep took every id up to its own counter for its own, and deleted shared history that the other still needed.
Conditional uploads would have mended only the first.

**Fix.** An id ends in 24 bits that the writer draws for each object, mixed with its clock's nanoseconds, so even a clone of running machines draws others. The catalog remembers the ids since the last sweep.
A sweep that has found dead objects uploads a flag, lists the flags and all that is new, and deletes only if all of that is its own (`store/src/bucket/copies.rs`). So at most one copy ever deletes, and it stops once it meets the other's objects.
A cluster that sees the other's objects beyond its own counter gives up its checkpoints, and its recovery refuses. The one that is ahead goes on, and says what to delete. No conditional writes are needed.
A first form kept the flags among the objects, and never got to them if objects came faster than they were listed. `a_job_recovers_and_sweeps_beside_listings_that_take_minutes` showed that.

**Test.** `crates/simulation/tests/traps/bucket_copies.rs`: `a_cluster_that_is_ahead_of_its_copy_goes_on_and_harms_nothing` and `a_cluster_that_is_behind_its_copy_stops_and_harms_nothing`.
In `bucket.rs`: `a_sweep_shows_itself_and_looks_for_a_copy_before_it_deletes`. All three were seen to fail without the fix. The copy is an earlier run of the same seed: no test has two clusters running at once.

**Cost.** One PUT, two LISTs and three commands for each page of a sweep that has dead objects, in place of one LIST for each sweep. While a copy's objects are there, nothing is deleted, no vanished object is noticed, and each checkpoint costs a LIST.
While sweeps are held up, the catalog grows by 10 bytes for each object. Ids have changed, so the voter's journal and the machine's folder have format 6, and the voters' protocol is `WME7`.
A bucket that refuses uploads, as one that is over its quota does, is no longer swept.
Two objects with the same count get the same name once in 16 million, which can happen only until one of the copies has stopped.

**Attack.** By somebody who did not write it.

- **A sweep looked at only 1,000 of the objects that were not yet claimed.** Behind more, it missed a newer history that had left no flag, and deleted, which the first fix had prevented. It now lists them all, several pages at once: one after another, they failed the test of slow listings.
  `a_sweep_looks_for_another_history_behind_pages_of_its_own_objects` was seen to fail first.
- Only read: an upload of the cluster's own never counts as a copy's, however late it lands. A late one of the copy's holds up the sweeps again, and the status says so. Nothing in the bucket says which of the two is the original, so either may be the one that stops.

**The second attack.** The first reproduction finds nothing. A cluster and a copy of its disks then ran at once as real processes, with different input and one bucket, and were restarted. No loss or wrong answer was found.

- When one had written first, the other refused to start. When their first uploads were released together, both went on in step, with their own right sums, and each named the other's objects. After the restart the original happened to be behind, and stopped.
- Only read: `ClaimObjects` need not be witnessed. What is deleted comes from `DeadObjects`, which waits for every completed checkpoint's witnesses. A catalog that has lost a claim owns fewer ids, so it deletes less.
- Only read: the cost for a full bucket means that the job waits until the quota is raised. `docs/s3.md` now says so.

**Left, and why no fix is possible.** A copy that sweeps before the original has written anything takes the folder over. The original then stops and says so, and its last checkpoint may be gone.
Take a cluster that is stopped and started again, and a copy of its disks that is started in its place. Both have the same disks and meet the same bucket, and the first must delete what is dead (P86). So the copy does too.
`a_cluster_that_stood_still_goes_on_after_its_copy_has_swept` is expected to fail.

## Since then

A copy of the folders now touches the bucket only after `weir reincarnate`. An image of whole disks stays a limit: see [incarnations](../incarnations.md#telling-a-copy).
