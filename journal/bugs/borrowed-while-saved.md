# A snapshot met a table that a waiting operator had borrowed

**Symptom.** A job failed with `RefCell already borrowed`, and recovered from its last checkpoint. Nothing was lost. No release had it.

**Cause.** An operator may be suspended in the middle of `process`, while `change_if` or `get_recent` waits for a page. It may then have a value of another table in hand, such as a broadcast price.
Splitting, eviction and loading all ask whether a table is borrowed. The task that packs the last barrier's snapshot did not.

**Why no test saw it.** That task yields only after each megabyte, and the simulated jobs with too little memory changed less than that. None waited inside `process` either.

**Fix.** The task packs the tables that are not borrowed, and waits for the others. Meanwhile operators go on even without room, because room may come only with the next barrier, which waits for this snapshot.

**Test.** `event_time::mixed::an_operator_may_wait_with_a_broadcast_value_borrowed` failed on seed 3 of 4. No test has shown the deadlock that the second half of the fix prevents.
