# Copies of a restored folder began the same incarnation

**Found by** an independent test of the operator's tools. The fix for [R8](R8-an-older-backup-went-below-used-offsets.md) caused it.

**How it showed.** After a drill and a real restore, the folder was copied before its first start, and later put back. It gave out the same offsets again, and a consumer read none of ten new records.

**Cause.** A reservation that follows another is ahead of the clock, and every start then took exactly that number. Before reservations, the clock had kept two starts apart.

**Fix.** The operator's word holds the time of the reservation too, and the leader adds the time that has passed since. Later reservations already left that much room.
Closing such a copy was rejected: an image would not be noticed, and to copy a restored folder to its machine is plain use.

**Test.** `a_folder_that_is_copied_with_its_reserved_number_begins_another_incarnation`.
