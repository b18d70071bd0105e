# A worker's wait for storage began anew (K33)

**Open. The attempt below did not pass its test, and is not merged.**

**Who found it.** The promise check, in `zone-stores` with seed 10001 on an overloaded computer. A machine that reached no store [was left out after 42 s](a-leader-that-nobody-could-connect-to.md), with a limit of 20.

**A cause, by reading.** The coordinator forgot every wait for storage whenever any awaited worker made a step, or was busy. A thread that is held up for half a second counts as busy.
So a stuck worker that was held up once in every ten seconds would never be found.
The logs of that run cannot show that this was its cause.

**Attempt.** Only a worker's own step starts its wait anew. While it or another is busy, or another gets on, the time stands still and is kept (`held_up` in `coordinator/machine/stalls.rs`). No limit has changed.

**Cost.** It may blame [a worker whose operator blocks](S14-blame-followed-a-blocking-key.md).

**Test.** `a_worker_that_reaches_no_store_is_found_though_it_is_often_busy_for_a_moment` in the simulator's `progress.rs`. It is expected to fail.
A worker reaches no other store, and computes for one second in eight. In seed 0 its machine is not found within 45 s even with the attempt, so something else starts the wait anew too.
The next thing to look at is what counts as a step in `worker/share/headway.rs`.

**Left.** The real scenario was not run again, and K72's four runs are still unexplained. A wait for a partition's broker still begins anew when its worker is busy.
