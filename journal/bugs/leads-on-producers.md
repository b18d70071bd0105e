# Leads on producers

These came from independent tests of 0.2.0, and from earlier readings of the code.

| lead | outcome |
| --- | --- |
| librdkafka waited 60 s for a paused broker, with the manual's settings | **The manual was wrong, and is mended.** librdkafka only passes `request.timeout.ms` on to the broker, and itself waits for `socket.timeout.ms`. A record took 60.7 s, and 5.6 s with that at 4000. The paused broker can tell it nothing |
| K19: sarama fails thousands of records after a fault, and then crawls | **The client's bug, which its makers have mended.** Through a kill, a pause and `weir restart` of 0.2.0, sarama 1.46.3 failed 4,142 of 100,000 records, and had stored only 54,425 after 90 s. With 1,000 retries it failed 172 and reordered one. 1.62.0 stored all, once and in order, with either setting |
| K84: a broker goes by its own clock at first | [Fixed already](V9-one-wrong-clock-of-two.md) |
| K83 | [Fixed](K83-first-batch-is-overtaken.md) for a first batch that failed on the same connection |
| K20: a new record with the number, key, value and headers of a stored one passes for its retry | **No fix is possible.** kafkajs stamps each try with the present time, so a true retry has the very bytes of such a record. To refuse those would stop kafkajs at its first lost answer. kafkajs reuses a number only after the first call has failed. So either that call is sent again and stored as new, or it is reported as failed: the count is right, and only the timestamp is the other's. This is from its source |
| A retry with a new timestamp only times out, once retention or compaction has taken its record | [Fixed](V83-a-restamped-retry-timed-out.md) for the last five batches |
| The old `AlterConfigs` drops the retention of `keep_for_ever` | [Fixed](old-alter-configs-drops-retention.md) |
| K90: a lost block refuses 128 producers, a stranded merge has no bound on its memory, and one user's flood delays another's new producers | **Not tried.** The first needs all replicas to be lost, and is what the manual says happens then |
| K92: a block of columns is not read back before it is stored | **Not tried.** No wrong block has been seen, so there is nothing to reproduce. [The check](../columns.md) would lie on every record's path |
