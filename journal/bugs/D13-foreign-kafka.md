# D13: another Kafka at a retired address captured the job

**How it showed.** The coordinator stayed with the other cluster and said "Kafka has no topic", or took that cluster's partitions into the checkpoints. And workers forgot the brokers at each recovery.

**Cause.** A client of Apache Kafka believed any address that it had ever heard of, and preferred the last to answer. New partitions were counted by the topic's name.

**Fix.** A client stays with the cluster in which it has found the job's topic by its id, and takes any other broker for one that is down. Until then the coordinator starts from the configured addresses at each try.
New partitions count only under the topic's id. A process keeps its brokers, and their cluster's id, from one generation to the next.

**Test.** `crates/kafka/src/consumer/leader_tests.rs`, `a_client_that_has_found_its_topic_talks_to_no_other_cluster`. Seen to fail with the fix taken out. The two reproductions with another cluster now find nothing.
`a_client_finds_the_cluster_through_brokers_that_an_earlier_one_heard_of` tests a new call, so it was not seen to fail.

**Cost.** One more round trip for each connection to Apache Kafka.

**A process that starts anew** knew only the configured brokers. Checkpoints now keep those that the cluster last listed, and the coordinator hands them to the workers. They are tried once all configured ones have failed,
and are dropped if `kafka.brokers` has changed, since that may be meant to lead to another copy. `a_process_that_starts_anew_finds_the_cluster_through_brokers_that_it_recalls` tests new calls, so it was not seen to fail.
The checkpoint has format 8, and the workers' messages are `WEN6`.

**Attack.** The third reproduction still showed a worker that read nothing and said nothing. A reader of Apache Kafka now fails if no broker says for 15 s who leads, so the status names the cause.
Time in which its thread computes does not count. `a_reader_says_so_if_no_broker_answers` was seen to fail first, and that reproduction now finds nothing. The rest was only read.

**A second attack** found that keeping the brokers had made a new bug. A worker that started while another cluster had one of the configured addresses asked that first in every generation, and said for ever that the topic was deleted.
Until it has found its cluster, a reader that misses its topic now starts over, and asks those brokers last. `a_new_process_does_not_stay_with_another_cluster_at_a_configured_address` was seen to fail first.
On real processes, four workers had read nothing after 70 s, and now go on in under 30 s. The three first reproductions find nothing once their own broker [has the groups](A35-restore-of-kafka.md).
