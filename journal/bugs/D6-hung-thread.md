# D6: One stuck disk, or one hung thread, kept a worker busy for ever

**How it showed.** A worker blocked while it wrote a log line, or was stopped by a debugger. Its watchdog spoke for it, and commits stopped.

**Cause.** Messages were written from the main thread, and the watchdog could not tell computing from hanging.

**Fix.** Messages go through a bounded queue to a thread of their own (`weir/logs/queue.rs`). Only an error waits for it, for at most a second, and not again while the file is stuck. The watchdog also says for how long the
process has used no processor time. After 10 s, or 30 s in the job's own code, the job goes on without that worker until it answers again. The limits double while that does not help. A worker that computes is waited for as before,
and so are workers of which most block.

**Test.** `crates/weir/src/logs/queue.rs`, which tests only the new queue. `crates/simulation/tests/progress.rs`: `the_workers_of_a_machine_hang`. `crates/testing/tests/busy.rs`: `an_operator_that_blocks_on_one_worker_is_waited_for_only_for_a_while`. The last two failed with the rules turned off in a temporary build. On real processes the stuck disk now costs 1 s, and the hung thread 12 s.

**Cost.** Messages are dropped while 1 MiB of them waits, and a process that is killed may lose its last few. An operator that sleeps or blocks for over 30 s on one record costs a recovery, and one more for each doubling that it needs.

**Attack.** On the simulator, a hung worker cost at most 11 s in clusters of two, three and six. A job's only worker is waited for, as there is no other. The queue of messages was not tried.
