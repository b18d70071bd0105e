# A worker's wait for storage began anew (K33)

**Found by** the promise check, in `zone-stores` with seed 10001 on an overloaded computer. A machine that reached no store [was left out after 42 s](a-leader-that-nobody-could-connect-to.md), with a limit of 20.

**Cause.** The coordinator forgot every wait for storage whenever any awaited worker was busy. A thread that is held up for half a second counts as busy.
So a stuck worker that was held up once in every ten seconds was never found. The simulator shows that. The logs of the real run cannot show that this was its cause.

**Fix.** A look in which a watchdog has spoken adds nothing to the wait, but keeps it (`coordinator/machine/stalls.rs`). No limit has changed. A wait for a partition's broker had the same flaw, and has the same fix.

**A failed attempt.** An earlier one also kept the wait while other workers made steps, and did not find the machine in 45 s. We guessed that something else counted as a step. A trace now showed that the count stands still throughout.
That attempt's code is lost, so we do not know its mistake. It was also suspected of blaming a worker whose operator blocks, but [that was another bug](V110-waits-of-different-epochs-added-up.md).

**Cost.** A worker that is busy now and then, and makes no step in 10 s of free time, is no longer excused.

**Test.** `a_worker_that_reaches_no_store_is_found_though_it_is_often_busy_for_a_moment`, in the simulator's `progress.rs`, was an expected failure. The worker computes for one second in eight.
In seed 0 its machine is now left out 15 s after the fault. `so_is_one_that_reaches_no_broker` also plants the old rule, and demands that it is caught.

**Not known.** The real scenario was not run again, and K72's four runs are still unexplained.
