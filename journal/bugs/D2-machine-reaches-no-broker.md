# D2: One machine that could not reach a broker left partitions unbilled

**How it showed.** Epochs went on, but the partitions that one worker read from one broker never advanced.

**Cause.** Nothing told the coordinator of a source that stays silent.

**Fix.** A reader names the partitions whose leaders answer not even its greeting (`Reader::unanswered`), unless they only wait their turn behind a backlog. After 10 s at one offset, and just after a commit,
the coordinator leaves out the worker's machine or the broker's, whichever is common to the failures, as in [D1](D1-machine-reaches-no-store.md). If the first choice does not help, the next failure shows the other,
and the first is taken back. For Apache Kafka the worker's machine is left out only while Kafka answers the coordinator.

**Test.** `crates/simulation/tests/progress.rs`: `a_machine_and_the_others_do_not_reach_each_others_brokers`, `two_machines_do_not_reach_each_others_brokers`. Both failed with the rules turned off in a temporary build. Both reproductions on real processes left partitions unbilled before it, and no longer do.

**Cost.** As in D1. The coordinator also follows the log's layout.

**Left.** A broker that greets, but whose reads alone hang, is not left out for that: under a backlog on narrow links it looks the same. With Apache Kafka, workers on the coordinator's own machine are not left out if that machine is the one that cannot reach it.

**Attack.** Where a leader greets but its records do not get through, readers take them from other brokers, so the job needs nobody left out
(`partitions_whose_leader_greets_but_hangs_are_read_from_other_brokers` in `crates/testing/tests/sources/hung_reads.rs`). Clusters of two and three caught up within 20 s.
Very slow links on all machines get sound ones left out: see [D19](D19-all-slow-alike.md). The case of Apache Kafka was not tried.
