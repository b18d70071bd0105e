# The status's lag grew while the coordinator could not reach one broker

**Found by** an independent test of networks, at `2c403a07`.

**How it showed.** A firewall dropped packets from the coordinator's machine to one broker's port. Every record was billed within two seconds, but the status and `weir_lag_seconds` said that output was ever later.

**Cause.** The coordinator asks all leaders where their partitions end, and sources that say nothing may have anything. No worker waited, so no verdict came, and the question stayed open.

| considered | why not |
| --- | --- |
| Have workers report the ends that they have seen | A worker that is held back does not see the log grow, and that is when the lag matters |
| Always ask the catalog, which has the ends of Weir's own log | The status would no longer say that the input does not answer when all brokers are away |
| **Ask the catalog while the brokers' answer is overdue, and no worker waits for a broker** | |

**Fix.** `keep_marking` in `coordinator/diary.rs`. The time that a busy broker takes to answer therefore no longer counts as lag beyond one period either.

**Cost.** One query for each source and period, only while an answer is overdue. A job that reads from Apache Kafka still depends on its brokers' answers.

**Test.** `the_lag_is_right_while_the_coordinator_alone_cannot_reach_a_broker` in `simulation/tests/progress/mod.rs`.
