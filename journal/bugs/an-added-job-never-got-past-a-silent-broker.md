# An added job never got past a silent broker

**Found by** an independent test of added jobs under faults, at `2c403a07`.

**How it showed.** A firewall dropped what Weir's processes sent to one broker's port. Pings use another port, so no verdict came. An added job never again read the partition that this broker led. The first job gets past the same fault within a minute.

**Cause.** Only a quarantine moved partitions, and an added job must not have a machine quarantined. Its blame moved its own processes, which then met the same broker.

| considered | why not |
| --- | --- |
| Let the job make that one broker a suspect | Every topic and every consumer group would move. A few failing jobs could make all brokers suspects, and then the one that really is slow would lead again |
| Have the job's readers fetch from any other broker, as clients in a zone do | A broker that does not lead can only poll for records. The coordinator's questions about the partitions' ends would need the same detour, and so would programs that are already built |
| Move only the partitions that are unanswered | A worker reports at most 64, and an idle topic's would be found one stall later |
| **Move the job's topics** | |

**Fix.** The coordinator names the broker that has left its reads unanswered, along with its blame. From cluster version 4 the catalog then leads that job's topics elsewhere for ten minutes (`log/detours.rs`). Fewer than half of the brokers are ever passed over for a topic, or one of two.

**Cost.** The job still stalls for about 20 s, and again every ten minutes while the fault lasts. If another job reads the same topic, some of its fetches may cross zones meanwhile.

**What is left.** If the job's hold is a group of that very broker, the hold does not advance while the fault lasts. A job in Rust must be built with this release.

**Test.** `a_job_that_cannot_read_from_a_broker_moves_its_own_topics_from_there_for_a_while` in `catalog/src/jobs/tests/topics.rs`.
