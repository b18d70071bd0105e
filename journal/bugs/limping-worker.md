# A limping worker on a sound machine was never left out

**How it showed.** The check of the promises stopped a machine's workers for 300 ms and ran them for 1. Lag passed 62 s, and went on growing (P36).

**Cause.** The [rule for starved workers](D18-slow-disk-and-slow-worker.md) counts only stops that fall within a worker's rounds, and most fell in its waits for the network.

**Fix.** A worker now [naps like the other processes](limping-process-on-a-sound-machine.md). Its watchdog's thread does that, so an operator that blocks or computes is not held against it.

**Test.** `a_limping_worker_is_done_without` in `simulation/tests/progress.rs`. It was seen to fail first.

**Cost.** Each watchdog wakes four more times a second, and a worker beats even while it has other requests. With over 64 workers they beat only every 5 s, so the verdict may take 50 s.
