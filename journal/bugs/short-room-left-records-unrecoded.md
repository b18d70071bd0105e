# Records that fell due while room was short were never recoded

**How it showed.** They kept three times their size for the whole retention, on disks that were nearly full. It was found by reading.

**Cause.** [A broker that lacked the room](recoding-took-the-jobs-room.md) reached the goal by writing only new pages, and nothing came back to those. It did not wait, because only records past the goal could move to a bucket.

**Fix.** The catalog holds a goal back until its flushes fit half of the room for input (`catalog/src/log/retention.rs`). Two more things keep that wait from becoming a stall:

- The waiting flushes may move to the bucket as they are. That makes room, and they are then recoded from there.
- Goals that fall due meanwhile are queued, up to 64. If all that is due does not fit, the log catches up one goal at a time, and each makes room for the next. Without that, the next goal was all of the wait, and needed more room than the one that had waited.

The catalog knows the room and all that is due. A broker had guessed both, from the limit on input and its own share, with a second copy of the constant behind that limit.

**A wrong guess.** At first a goal began for good once it had fitted all of the room. `producers_are_slowed_and_then_refused_while_the_job_still_has_room_to_catch_up` failed at seed 1:
recoding began just as the job caught up, three stores became full, and producers were refused. The stores report their room only every 5 s. So each tick now asks again, and half is left to the producers. That test is unchanged.

**Test.** `records_that_fall_due_while_room_is_short_are_recoded_once_there_is_a_little`, in `log/tests/simulated/room.rs`. It catches the planted bugs `log-keeps-waiting-flushes` and `log-catches-up-at-once`.

**Left.** Flushes that have moved to the bucket are not recoded during its outages, and later ones wait behind them.
