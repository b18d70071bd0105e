# A writer kept a slow store whose verdict came while it was opening its first extent

**How it showed.** `tiny_batches_keep_up_whichever_machine_is_slow` in `log/tests/simulated/slow_links.rs`, at seed 124, once [A9](A9-three-old-disks.md)'s fix had shifted the timing. Every flush took 200 ms, and the producer fell behind.

**Cause.** The catalog chose the store, and then convicted it. The writer heard of the verdict first. It had not met that store yet, so it noted no demotion, and a suspect is never hedged against.

**Fix.** A store that is unfit when a process first meets it counts as demoted then (`store/src/client/peer.rs`).

**Test.** That seed failed without the fix, and passes with it. No test sets the order up on purpose.

**Cost.** A process whose first extent needs a suspect opens it twice.

**A sibling.** A hedge was given up for good if another write had meanwhile demoted one of its stores, so the write waited out its four seconds. It now tries another extent (`store/src/client/appender.rs`).
`both_machines_of_a_zone_reach_no_other_store` in `simulation/tests/progress.rs` failed at seed 0 without that: the one long write stretched the coordinator's patience to 25 s, and it then found the two machines one at a time.
