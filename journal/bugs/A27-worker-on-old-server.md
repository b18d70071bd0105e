# A27: checkpoints completed though a worker wrote to the bucket's old server

**How it showed.** All was "well" until the next recovery missed an object.

**Cause.** Nobody but its writer looked for an object before the checkpoint was decided.

**Fix.** Before it decides, the coordinator reads one block of each object that the previous checkpoint did not have. If one is missing, the epoch is given up, with an error that asks about the name.
The parts of an import are checked likewise when they are joined.
A worker that has written no tables in an epoch writes a small object instead. So the coordinator always has a new object of every worker to find, and notices too if it alone is led elsewhere.

**Test.** `crates/simulation/tests/traps/bucket.rs`, `no_checkpoint_completes_while_workers_write_to_another_server` and `no_checkpoint_of_an_idle_job_completes_while_the_coordinator_writes_to_another_server`.
Both were seen to fail first. The first reproduction now finds nothing.

**Cost.** One GET of 4 KiB for each new object, and one more round trip to the bucket before each decision. An idle worker makes a PUT in each epoch, as a busy one does. The workers' messages are `WEN6`.

**Attack.** The first fix missed the coordinator of an idle job. That is the second test.

The idle workers' objects were only read. The first reproduction still finds nothing, and `cli/tests/s3.rs` passes.

## A manifest on the old server

**How it showed.** The servers parted after the workers had written and before the coordinator had. That checkpoint completed, and the next recovery waited for its manifest.

**Cause.** The manifest was the one object that only its writer had seen.

**Fix.** Manifests stay in the stores, an import's too. So every object of a checkpoint is written by one process and found by another.

The manifest had also been the new object of each checkpoint, by which `weir set s3` and a recovery told an older copy of the bucket, and by which a [copy of the cluster](A26-sweep-with-old-disks.md) saw that an idle job had gone on.
So the idle workers' small objects stay, and now belong to the checkpoint. A recovery reads from the newest object.

**Test.** In `traps/bucket.rs`, `no_manifest_is_stranded_if_the_servers_part_after_the_workers_have_written` was the expected failure. `an_idle_job_does_not_go_on_from_a_copy_of_the_bucket_that_is_a_little_older` guards what the manifest did before.
The first reproduction still finds nothing.

**Cost.** A job that keeps all else outside now needs the stores for its checkpoints, and cannot recover if all copies of its latest manifest are lost, like a job without a bucket. The checkpoint has format 9.

**Attack.** On real processes, and nothing was found. An idle job's savepoint outlived the sweeps. `weir set s3` refused an empty bucket and a copy that was 3 s old, and took a whole one. With the old server gone,
the job went on, and the savepoint was exported and started another cluster in the same bucket. Only read: no promise lets a job with a bucket lose more stores than one without.
An import in one piece is the exception to "found by another" until the job's first recovery, which reads from its newest object before anything is committed.
