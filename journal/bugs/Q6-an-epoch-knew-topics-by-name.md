# An epoch's offsets were matched to topics by name

**Found by** an independent test of SQL jobs. At a named epoch, `log.payments` listed the records of a topic that had been made again since, and `log.refunds` grew although the job had begun to read it later.
By reading, it also found that a topic was cut at the offsets of its namesake in Apache Kafka.

**Cause.** `epoch_offsets` has the names of sources, and nothing else said whose they were.

**Options,** weighed by reasoning. An identity in each row of `epoch_offsets` changes a table that users and PostgreSQL have, and says nothing of older epochs.
Checking that every later epoch lists the topic needs no new fact, but reads millions of rows. So the topic itself notes the epoch after which it was made, and the first and last that have read it (`catalog/src/log/coverage.rs`).

**Without those notes,** at cluster version 1 or for epochs from before its end, it goes by what the job declares as its inputs. A topic can be a later one only if a partition with a lower id has been deleted, and then an older epoch gets `72000`.
That can refuse a topic which is the same after all.

**Cost.** One look at each source for each epoch, in the voters.

**Tests.** `an_epoch_does_not_pass_a_later_topic_off_as_its_input` and `only_the_topics_that_the_job_reads_end_with_the_epoch_whatever_their_names`, in the command's `sql/topics.rs`.
