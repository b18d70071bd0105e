# D18: one slow disk of three, or one slow worker process, makes output late

**How it showed.** Of three machines, a disk that took 3 s a write gave 83 s of lag. A worker that was stopped for 90 ms at a time gave up to 53 s.

**Cause.** A suspect's store is preferred to a missing copy. And only machines are judged: a process that is slow still makes progress.

**Not yet tried.** Write two copies while the third store keeps lagging, and put a straggling process on probation. [The lone voter's part](D18-lone-voter-steps-down.md) is fixed.

**Test.** `small_cluster_stalls.py` and `slow_worker_is_never_left_out.py` in `bugs/liveness/`, expected to fail.
