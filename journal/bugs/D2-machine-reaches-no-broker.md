# D2: One machine that could not reach a broker left partitions unbilled

**How it showed.** Epochs went on, but the partitions that one worker read from one broker never advanced.

**Cause.** Nothing told the coordinator of a source that stays silent.

**Fix.** A reader names the partitions whose leaders answer not even its greeting (`Reader::unanswered`), unless they only wait their turn behind a backlog. After 10 s at one offset, and just after a commit,
the coordinator leaves out the worker's machine or the broker's, whichever is common to the failures, as in [D1](D1-machine-reaches-no-store.md). If the first choice does not help, the next failure shows the other,
and the first is taken back. For Apache Kafka the worker's machine is left out only while Kafka answers the coordinator.

**Test.** `crates/simulation/tests/progress.rs`: `a_machine_and_the_others_do_not_reach_each_others_brokers`, `two_machines_do_not_reach_each_others_brokers`. Both failed with the rules turned off in a temporary build. Both reproductions on real processes left partitions unbilled before it, and no longer do.

**Cost.** As in D1. The coordinator also follows the log's layout.

**Attack.** Clusters of two and three caught up within 20 s. Very slow links on all machines got sound ones left out: see [D19](D19-all-slow-alike.md). Two cases were left, and are fixed since.

- **A broker that greets, but whose reads hang.** Its test passed only because its records compressed to one small packet. With noise for records it failed: the partitions were never read.
  A greeting now counts as an answer only until a fetch has run out of time twice. A read that is merely that slow gets twice the time after both ends have been tried, and so on
  (`partitions_whose_leader_greets_but_hangs_are_read_in_the_end` in `crates/testing/tests/sources/hung_reads.rs`). The cost: where a fetch takes over 7 s, sound machines can be left out for a while.
- **The coordinator's machine does not reach Apache Kafka.** Its recoveries fail, so it now [gives way](D1-machine-reaches-no-store.md), and its successor leaves the machine out.
  `every_partition_is_read_though_the_coordinators_machine_does_not_reach_the_source` in `crates/testing/tests/sinks/out_of_reach.rs` has a source that behaves so. It was not run without the fix, nor with a real Kafka.

**A reader that gives up.** One of Apache Kafka fails after 15 s of silence. Where checkpoints took over 0.6 s, that was before its partition counted as starved, at every try, and the commits in between cleared its machine's strikes.
So its partitions were never read. A worker that fails after an outside partition has gone unanswered for 10 s is now blamed as if that had starved.
`every_partition_is_read_though_checkpoints_are_slow_and_the_reader_that_is_cut_off_gives_up` in `out_of_reach.rs` was seen to fail first.

**The second attack.** Only read, and not tried with a slow Apache Kafka. A tie between the two ends of a failure can fall on the same sound machine again, if its 20 s are over by then. No case was found in which that stops the job.

**The third attack.** A machine was cut off from a simulated outside source while each commit took 1 to 25 s: a worker's machine, with a reader that gives up and one that does not, and the coordinator's. Each case had three seeds.
With commits of up to 8 s, all partitions were read again within 17 to 65 s. With 12 s or 25 s, some were still unread after ten minutes, in all 18 runs.

A recovery commits the last epoch again, and `settle_blame` took any recovery of 10 s for a stall, and dropped the blame. It now allows for twice the last commit on top of that.
`every_partition_is_read_though_a_commit_takes_twelve_seconds_or_more` in `out_of_reach.rs` has all of those cases. Its first seed was the expected failure. The cost: just after one very slow commit,
a recovery that stalls for up to twice as long no longer speaks for a sound machine, which is then left out for 20 s.

**The fourth attack.** That last change was only read, and nothing was found. It was not tried with a real Apache Kafka.
