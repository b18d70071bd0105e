# `weir take-over` claimed a folder that it did not get

**Found by** an independent test of copies.

**How it showed.** On an original whose reincarnated copy had written to the bucket, it said "now this cluster's alone". The job stayed refused: "newer than the catalog".

**Cause.** The command claims only the objects of former incarnations, and never looked at the bucket.

**Fix.** It first makes the job's own check of the bucket, and changes nothing if that fails. Claiming the later objects too would let a superseded original delete its successor's state.

**Cost and limits.** One listing, so it needs the bucket to answer. Objects of a clone whose counter is not ahead of this cluster's do not stop it. They stay foreign, and are not deleted.

**Test.** `a_reincarnated_copy_deletes_only_its_own_objects_and_the_original_can_go_on_without_it` in `cli/tests/operate/incarnations.rs`. Without the fix, the command succeeded.
