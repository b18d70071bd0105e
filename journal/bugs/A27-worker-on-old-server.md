# A27: checkpoints completed though a worker wrote to the bucket's old server

**How it showed.** All was "well" until the next recovery missed an object.

**Cause.** Nobody but its writer looked for an object before the checkpoint was decided.

**Fix.** Before it decides, the coordinator reads one block of each object that the previous checkpoint did not have. If one is missing, the epoch is given up, with an error that asks about the name.
The parts of an import are checked likewise when they are joined.

**Test.** `crates/simulation/tests/traps/bucket.rs`, `no_checkpoint_completes_while_workers_write_to_another_server`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One GET of 4 KiB for each new object, and one more round trip to the bucket before each decision.

**Left.** If only the coordinator is led to the old server, and no worker has written an object in that epoch, the manifest goes there unnoticed.

**Attack.** What is left was reproduced: `no_checkpoint_of_an_idle_job_completes_while_the_coordinator_writes_to_another_server` in `bucket.rs` is expected to fail.
The next recovery stops until that manifest is copied over. No fix was tried; every epoch would need an object from a worker.
