# A33: jumps of the clock, and stopped time, counted towards expiry

**How it showed.** After 2,000 jumps of a minute the log had forgotten a producer, and stored its retry twice. A stop of 45 s counted towards a retention of 40 s.

**Cause.** The catalog added up the steps of the leader's wall clock, up to a minute each.

**Fix.** The voters' leader counts its own ticks while it serves, on from the catalog's count, and stamps each entry with that (`meta/src/server/leadership.rs`). The wall clock is only for people to read.

**Test.** `no_jumps_of_the_clocks_make_the_log_forget_a_producer` and `time_in_which_the_cluster_is_stopped_does_not_count` in `log/tests/simulated/idle_producers.rs`, both seen to fail first. The first reproductions now say that it is gone.
The one with jumps was run before the fix of E7. It sets an interval of 20 ms, which that has since made too short, so it can no longer set its case up.

**Cost.** Late ticks and elections do not count, so records and epochs are kept a little longer than is set, and ages are known to 100 ms. Each entry has 8 bytes more. The voter's journal has format 4.

**Left.** A producer that has really sent nothing for a day is still forgotten, and a batch that it resends after that is stored twice
(`a_batch_that_is_resent_after_its_producer_was_forgotten_is_stored_once`, expected to fail). No fix is possible in bounded memory: producers never say that they have ended, so the log must forget them,
and then a resent batch looks just like the next batch of one that was only idle, which must be taken.

**Attack.** Only read: a deposed leader that goes on counting, and a restart. The counts are joined by their maximum, so no time counts twice. The tests that passed a day by jumps now shorten the limits, and check that the producer was forgotten.
`commit_gap.rs` passes each shortened expiry three times over. Both are as strict as before.

**Closed.** The memory need not be bounded if it is on the stores. [No producer is forgotten any more](../sequences.md), and the expected failure is now `a_batch_that_is_resent_after_its_producer_was_idle_for_long_is_stored_once`, which passes.
