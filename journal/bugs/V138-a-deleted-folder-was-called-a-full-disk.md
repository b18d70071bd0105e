# V138: a deleted folder was called a full disk

**Found by** the promise check's `careless`, with seed 12001 (P68). The fix for [K58](K58-full-disks-and-a-waiting-bucket.md) caused it.

**Cause.** A store that cannot measure its room says that it has none, and the status now took its word.

**Fix.** A disk is full only if its machine's own reading agrees.

**Test.** `a_disk_with_room_is_not_called_full_for_a_store_that_has_lost_its_folder`.
