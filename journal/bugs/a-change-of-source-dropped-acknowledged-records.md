# A change of the job's source dropped acknowledged records

**Found by** a review of the tests that had been narrowed, and then shown on real processes by an independent test of the connectors, at `2c403a07`.

**How it showed.** Billing's PostgreSQL was down, so the job had no checkpoint. Weir's log acknowledged 100 readings. `weir set kafka.brokers` was accepted, and none of them was ever billed.

**Cause.** A source's identity was compared only with the one in the latest checkpoint. The simulator had met this, and its administrator had been made to give up whenever the job had read nothing.

| option | verdict |
| --- | --- |
| Never let a cluster without Apache Kafka get it | The simplest. But one that was created without the setting by mistake, and has nothing yet, would have to be made again |
| Look at the topics in the command line's check only | A record can be acknowledged between the check and the change |
| **Look in the check, and again in the catalog's command** | The check names the topic. The command closes the race from cluster version 4, and has the sender check again |

Until the job has declared its inputs, any topic with records counts, since it may turn out to be one.

**Cost.** That one change copies the catalog. Nothing else pays.

**Tests.** `the_job_cannot_leave_the_log_once_that_has_taken_any_of_its_input` in the catalog. The simulated administrator tries the change again as soon as the log has had any record, whether or not there is a checkpoint.
