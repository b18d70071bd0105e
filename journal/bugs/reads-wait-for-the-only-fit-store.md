# Reads waited ever longer for the only store that was no suspect

**How it showed.** In the simulator, two machines were still on trial when a third began to lose large packets. A worker read spilled state
whose copies were on just those three. Its reads took 12 s, and then 48 s, and no epoch came within the minute.

**Cause.** A read asks fit stores before suspects, even one that has just failed it, and hedged only to fit stores. Each timeout doubled the next limit.

**Fix.** If the store that lags has failed this process before, the hedge may go to any copy (`fetch_elsewhere` in `store/src/client/reader.rs`).

**Test.** `store/tests/stories/slow_stores.rs`: `suspects_are_read_if_the_only_fit_copy_is_out_of_reach`, which also plants the bug and sees it caught.

**Cost.** A suspect's store gets some reads that it was spared, within the budget for hedges.
