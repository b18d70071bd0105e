# Every topic had the id zero

**How it showed.** `@platformatic/kafka` knows topics by id. Two members read `invoices` and `refunds`; both got the 25 refunds, and one committed 25 in `invoices`. And a job could not read another Weir's log, since it insists on an id.

**Cause.** The broker offered `Metadata` 12, and left the id at its default.

**Fix.** The id is a hash of the cluster's fingerprint, the topic's name, its first partition's id, and the timeline on which it was made (`Topic::identity`). `Metadata`, `CreateTopics`, `DeleteTopics` 6 and `Fetch` 13 carry it.

| option, by reasoning | |
| --- | --- |
| A random id, drawn by the broker | Existing topics would need a migration, and have no id until the version is raised. Jobs also make topics, inside a command |
| The first partition's id alone | Two clusters with equal histories would share ids, so a job that was pointed at the wrong one would read on. A restore gives partitions' ids out again |
| **A hash, with the timeline** | Chosen. It works at every cluster version. A timeline is random, and new whenever voters start, so a restore, its rehearsal and a copy give their later topics other ids, and keep those that they had |

The timeline is noted only from version 3. Before that, a topic that a restore has lost and one made after it can share an id, if the name and the first partition agree. Their offsets still differ by the jump.

**`Fetch` 13 is served, but not listed.** It was listed at first. franz-go 1.22 then fetched by id, and got 0 of 200 records after its topic was recreated, with `UNKNOWN_TOPIC_ID` for ever. By name it gets all, as it did with 0.3.0.
A fetch by name is safe now that [no two topics of a name share an offset](a-recreated-topic-goes-on-above-its-name.md). Weir's own reader sends 13 without asking, because a job must stop at another topic.

**A job on another Weir's log** has no fingerprints, since the log gives no leader epochs. Its witness groups show a restore, as they do on Apache Kafka.

**Tests.** `topic_ids.rs` in the log's simulated tests, `topic_identity.rs` in the command's, and the catalog's `log/tests/recreated.rs`, which pins one id.

## `log.TOPIC` was still cut at the offsets of its namesake in Apache Kafka

The earlier fix went by what the job declares as its inputs, and its test made up that declaration. A real job declared every source's name, wherever the source lay. So a topic of ten records gave three, and could not be deleted.

A source in Apache Kafka now says that it lies outside. And an epoch counts as having read a topic only if the job's hold is on that topic's partitions, which are its identity. That also covers a job's own sources, and older programs.
What is left: if such a source has a topic's name, that topic still cannot be deleted, and shows no rows at epochs that list no offsets under the name.
