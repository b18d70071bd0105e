# New records were acknowledged as duplicates, and dropped

**How it showed.** sarama 1.46 lost 1 to 5% of its records through `weir restart`, and was told that all were stored. After a leader has moved it sends new records under sequence numbers that it has used before.

**Cause.** The log judged a repeat by its number alone. One of the last five batches, with the same count of records, got that batch's offset. Anything older got `DUPLICATE_SEQUENCE_NUMBER`, which clients take for success.

**Fix.** A batch is a repeat only if the log has the same records under that number (`log/src/repeats.rs`). `DUPLICATE_SEQUENCE_NUMBER` is never sent. So the only answer that a client takes for success is "no error, at this offset", and the records are at that offset.

| a batch with an old number | answer |
| --- | --- |
| the same keys, values and headers were stored under it, however long ago | their offset |
| others were | `OUT_OF_ORDER_SEQUENCE_NUMBER`, put off like any gap |
| it cannot be told: retention has deleted the batch, the stores do not answer, or 256 MiB were searched in vain | `REQUEST_TIMED_OUT`, which is retriable and promises nothing |

**Options.**

- *Refuse all that is over five batches back, as Apache Kafka does.* Java's client answers a refusal by sending the batch again in a new epoch. By its source it makes true retries from far back: one batch waits for its timeout
  on a silent broker that has stored it, while later ones go to the new leader. Those would be doubled.
- *Compare the batch's CRC, and nothing else.* The CRC covers timestamps. By their sources, kafkajs and sarama stamp a record anew on each try unless the application gave it a time, so their true retries would be refused, and the application would send them again.
  So timestamps are not compared. What is left: a new record that has the sequence number, key, value and headers of a stored one is taken for it.
- *Scan the partition backwards.* Thirty seconds of one partition at Kelvane's load are about 10 MB, for each retry. A producer's numbers rise with the offsets, so the search bisects.

**Tests.** The four of `log/tests/simulated/repeats.rs`, all seen to fail first. `batches_resent_to_a_new_leader_get_their_first_offsets` expected `DUPLICATE_SEQUENCE_NUMBER` for a retry from six batches back, and now expects its offset.

**A wrong guess.** The first fix read the log for every repeat, since the catalog had no checksums. On links with round trips of 0.4 s that took longer than a producer's timeout, so each retry caused the next,
and three tests of `simulation/tests/progress.rs` failed. It also had to believe a repeat whose records had expired. [The broker now keeps the CRC](../sequences.md) of each producer's last five batches, and reads the log only if that differs, or for an older batch.
