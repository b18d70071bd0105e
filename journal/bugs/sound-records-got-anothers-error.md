# Sound records got the final error of another batch

**Found by** an independent test of the clients. An idempotent kafka-python with `api_version=(2, 3)` sent 40 small records to one topic, and a large one to another. All 41 failed as too large. Apache Kafka stores the 40.

**Cause.** A request that may be kafkajs's is [refused whole](L9-kafkajs-gets-one-leader.md), and every batch got the one error. Other clients can look the same, and heed each batch's answer.

**Fix.** Each batch gets its own answer. A sound new one is still not stored, and gets the retriable `NOT_ENOUGH_REPLICAS`. Three more things were needed.

| problem | remedy |
| --- | --- |
| kafkajs heeds only the first error, and would send the same call for ever | Final errors come first, among topics and within each |
| `doubt.rs` puts a final error off beside any retriable one, so kafkajs would never hear it | A batch that is known not to be stored leaves no doubt |
| A sound batch may be the retry of a stored one. After a retriable error, its client could send it again under a new id | It is acknowledged, with its offset |

**Wrong guess.** That this would do for kafka-python. Version 3.0 takes any final error as fatal if it is idempotent, and fails all that it still holds with that error, so the 40 failed as before.
Only storing them helps it, and that blocks kafkajs, which gives their numbers to its next call. To store them and put the error off was considered: kafkajs would show itself by its retry, but too late.
So the guess was narrowed too. It had excused only a client that calls itself sarama, and now excuses any that names other software.

| client, set to an old Kafka | sound records stored by 0.3.0 | with the retriable error | and the narrower guess |
| --- | --- | --- | --- |
| sarama 1.62, with an id of its own | 0 of 40 | 40 | not run again |
| kafka-python 3.0, with its default id | 0 | 0 | 40 |

**Cost.** A kafkajs whose `clientId` begins with one of those names is now shown the true leaders, and so can lose records as in L9. That was so for `sarama` already. docs/clients.md and the changelog name them.

**Left.** Idempotent kafka-python with both an old `api_version` and an id of its own still fails its sound records, and says so.

**Tests.** `log/tests/simulated/one_leader.rs` has each remedy. `a_call_with_one_large_record_fails_with_that_error_and_the_next_is_stored` runs kafkajs: two such calls in a row fail with `MESSAGE_TOO_LARGE`, and the next is stored.
