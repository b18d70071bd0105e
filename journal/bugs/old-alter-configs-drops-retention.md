# The old `AlterConfigs` dropped the retention that a job had set

**Found by** an independent test of the log, from reading the code. The simulator then showed it.

**How it showed.** A client set `max.message.bytes` of a topic that the job keeps for ever. Its `retention.ms` went back to seven days.

**Cause.** That request resets whatever it leaves out, as on Apache Kafka. But there the user has made every setting, and here the job had.

**Fix.** If the request leaves out a `retention.ms` that the topic has, and the job has asked to keep the topic, it becomes -1. Naming a value, or deleting the setting with `IncrementalAlterConfigs`, works as before.
Keeping all settings that are left out would break tools that rely on Kafka's meaning.

**Cost.** None.

**Test.** `replacing_all_settings_keeps_a_topic_for_ever_if_the_job_wants_that_and_the_request_does_not_say` in `log/tests/simulated/rules.rs`.
