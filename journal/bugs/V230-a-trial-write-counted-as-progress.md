# V230: a stuck worker's trial write counted as progress

**Found by** `a_worker_that_is_stuck_beside_the_coordinator_is_left_out_too`, once other fixes had shifted its seed 0.

**How it showed.** A machine with the coordinator and a worker lost the other stores at 11.4 s. The coordinator gave way at 24.0 s. The worker's output got stuck at 25.1 s, but its successor began to count only at about 32 s. So the job was held up for over 30 s.

**Cause.** An epoch that waits 4 s for storage makes a small write, to see whether the worker can write at all. With a bucket that goes to the bucket, which took it.
It was counted like any write, so the worker reported a step, and the coordinator's wait began anew.

**Fix.** The trial write is no step (`engine/src/worker/share/headway.rs`). No call or message changes.

Sending the trial to the stores would not do, by reasoning: a worker whose state and output are all outside needs no store.

**Cost.** None on a reading's path.

**Test.** That test, with its seeds and limits. In seed 0 the machine is now left out after 27.1 s. Of seeds 0 to 47, one failed before, and none does now.
