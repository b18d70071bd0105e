# Nothing looked for damage in the bucket, and a backup mishandled it

**Found by** reading, when the log first moved to a bucket (K12, K80).

**How it showed.** A damaged object went unnoticed until somebody read it. A backup copied an object that was cut at a block's end as it was, and `--check` called that sound. A lost object failed every later backup, so no newer record was backed up either.

**Cause.** Only the stores scrubbed. And the backup took an object's length from the object, though the catalog knows those of the log.

**Fix.**

- The first broker reads every object in use, the job's too (`store/src/bucket/scrub.rs`). It reports as any reader does, so a second machine confirms, and the status names the object.
- A backup compares each object of the log with its length in the catalog. A short one that 0.2.0 has copied is copied again.
- If the object is lost, but the backup had copied all of its extent from the stores, it makes the object from that. The operator can put that file back.
- Otherwise, once two machines have confirmed the loss, the backup goes on without it. `weir backup` and `--check` then fail with its name, and a restore [needs the operator's word](V100-a-backup-waited-for-a-broker-to-miss-an-object.md).

**A wrong first idea** was only to go on without the object. The same pass would then have deleted the pieces of its extent, which were the last copy. Those now stay while the object is lacking.
A lost object of the job's state still fails the pass, since a point without it could not run, and would replace one that can.

**Cost.** A GET for each 4 MB once a week, and more often in a small bucket. Not on a reading's path.

**Left.** The cluster cannot mend an object by itself, as it does not reach the backup. An object of the job that is cut at a block's end shows only when it is read, because the catalog lacks its length.

**Tests.** `traps::lost_objects::` in the simulation, which catch the old behaviour as the planted bugs `bucket-is-not-scrubbed` and `backup-takes-cut-objects`.
