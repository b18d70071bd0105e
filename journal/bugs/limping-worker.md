# A limping worker on a sound machine was never left out

**How it showed.** The check of the promises stopped a machine's workers for 300 ms and ran them for 1. Lag passed 62 s, and went on growing (P36).

**Cause.** The [rule for starved workers](D18-slow-disk-and-slow-worker.md) counts only stops that fall within a worker's rounds, and most fell in its waits for the network.

**Fix.** A worker now [naps like the other processes](limping-process-on-a-sound-machine.md). Its watchdog's thread does that, so an operator that blocks or computes is not held against it.

**Test.** `a_limping_worker_is_done_without` in `simulation/tests/progress.rs`. It was seen to fail first.

**Cost.** Each watchdog wakes four more times a second, and a worker beats even while it has other requests. With over 64 workers they beat only every 5 s, so the verdict may take 50 s.

**Attack.** On real processes the first case now gets its verdict after 7 s, and the longest wait is 5.4 s. With 70 workers the verdict took 48 s, and the longest wait was 26 s.
With all workers stopped in that rhythm, no machine was left out. An operator that blocks or computes was only read.
One sibling breaks P36: workers that are stopped for 900 ms and run for 25. The watchdog's long sleep ends during a stop, so its nap of 20 ms always fits into the run that follows.
At 100,000 readings a second, lag reached 135 s and 103 s in two runs. At half that load it reached 21 s. With runs of 5 ms the machine was left out, and lag stayed under 10 s.

**Mended.** The nap began just as a stop ended, so a run of 25 ms hid it. A process now naps all the time, twice as long each time (`Host::doze`), so one nap meets the stop.
`so_is_a_worker_or_a_broker_that_runs_a_little_longer_between_its_stops` failed before. Each such process wakes 16 times a second.
