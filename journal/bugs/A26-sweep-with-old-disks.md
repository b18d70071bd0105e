# A26: with old disks, the sweep deleted what the right disks need

**How it showed.** The job refused to start and advised putting the right disks back, but meanwhile deleted the newer state from the bucket. This is also A38's "the sweep takes objects newer than the catalog".

**Cause.** Objects took their ids from the counter of the log's extents, which went on. Each newer object that it passed counted as dead. And the sweep ran whatever the check had found.

**Fix.** Objects have a counter of their own, which stands still while the job does. The check lists what comes after it. A coordinator sweeps only after a recovery has succeeded, and each sweep
first repeats the check: it deletes nothing, and reports, while the bucket has an object that the catalog never named.

**Test.** `crates/simulation/tests/traps/bucket.rs`, `nothing_is_swept_from_a_bucket_that_knows_more_than_the_voters`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One more LIST for each sweep. The voter's journal has format 4.

**Left.** Two copies of a cluster that start from the same state and run at once still name the same objects, and overwrite each other's. The documents forbid that, but nothing stops it.
A copy is bit for bit a restart, so only the bucket can tell. It would take conditional uploads, which Weir does not ask of a server now, and a comparison of the bytes after each upload that is repeated. That was not tried.
`what_a_running_copy_of_the_cluster_has_written_is_not_overwritten` is expected to fail.

**Attack.** Only read. Nothing was found.
