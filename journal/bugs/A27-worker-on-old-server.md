# A27: checkpoints completed though a worker wrote to the bucket's old server

**How it showed.** All was "well" until the next recovery missed an object.

**Cause.** Nobody but its writer looked for an object before the checkpoint was decided.

**Fix.** Before it decides, the coordinator reads one block of each object that the previous checkpoint did not have. If one is missing, the epoch is given up, with an error that asks about the name.
The parts of an import are checked likewise when they are joined.
A worker that has written no tables in an epoch writes a small object instead. So the coordinator always has a new object of every worker to find, and notices too if it alone is led elsewhere.

**Test.** `crates/simulation/tests/traps/bucket.rs`, `no_checkpoint_completes_while_workers_write_to_another_server` and `no_checkpoint_of_an_idle_job_completes_while_the_coordinator_writes_to_another_server`.
Both were seen to fail first. The first reproduction now finds nothing.

**Cost.** One GET of 4 KiB for each new object, and one more round trip to the bucket before each decision. An idle worker makes a PUT in each epoch, as a busy one does. The workers' messages are `WEN6`.

**Left.** The servers may part after the workers have written and before the coordinator has. That one checkpoint completes, with its manifest on the wrong server. The second test showed it once other
changes had moved its checkpoints. It now names its moment, and `nor_does_one_whose_workers_wrote_before_the_servers_parted` has the other moment, and is expected to fail.
Not tried: keep manifests in the stores. The coordinator would then write no object, and idle workers would need to write none.

**Attack.** The first fix missed the coordinator of an idle job. That is the second test.

The idle workers' objects were only read. The first reproduction still finds nothing, and `cli/tests/s3.rs` passes.
