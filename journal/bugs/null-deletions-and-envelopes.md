# A deletion written as `null` left its row, and an envelope became a row of `NULL`s

**Found by** a trial with Debezium 3.3.1 and Kafka Connect 4.1. A table of 176 rows showed as 261.

**Cause.** The decoder took only an absent value for a deletion, and the usual connector for flat rows writes the four bytes `null`. It also ignores members that no column names, so a record in an envelope fitted every source whose columns may be `NULL`.

**Fix.** In a source with a primary key, the text `null` deletes. A record with just `schema` and `payload`, or with `op` and `before` or `after`, is a reject, unless the source has a column of one of those names.
A record without any of the source's columns stays a row: a source may read one kind of event from a mixed topic.

**The hard part is the past.** Kept state has the former verdicts. If a new view read the topic again under the new rules, two views of one source would count different rows. These options were weighed by reasoning.

| option | verdict |
| --- | --- |
| Put the rules in the source's id | Every source would count as changed. Once records have expired, no job could get the fix without losing its past |
| Store the offsets in the job's plan | This was the first plan. But only a checkpoint knows where the job stands when the rules change, and `weir raise-version` writes no plan |
| One offset for each partition of a topic | A changed source would keep the stale rows, though it has no state to agree with. Users would have no cure but to send each deletion again |
| One offset for each partition and form of a source, among the checkpoint's marks | Chosen. It commits with the state that it describes, and no format changes |

At cluster version 3, a partition's reader notes the offset before its first record or barrier (`sqljob/src/progress.rs`). A crash before that checkpoint gives the same offset again.

| it meets | what happens |
| --- | --- |
| a rolling upgrade | Below version 3 all workers use the former rules. The raise lays the job out again |
| a new or changed source | It has the current rules from its first record |
| a source that comes back | It keeps its offsets, so that its rows and its rejects still add up to the topic. If it left before version 3, the current rules begin after what it had listed |
| a source in reserve | It has offsets of its own |
| a recreated topic | Nothing has been listed of it, so the offset falls to 0 |
| a move to a copy of the topic | The mark's name has no identity, so it stays with the state. With one, as in my first draft, the offset would have moved up, and a replay would have disagreed |
| a rescale, a backup, a restore, a job in Rust | Marks are by partition, and every program hands them on |

**Cost.** A few bytes of each checkpoint for each partition and form of a source. A record that is read as text has its members' names compared up to five more times. Records in columns are checked once for each shape.
The trial of a changed source's order, before an upgrade, uses the current rules throughout, even for a source that comes back.

**Tests.** `sqljob/tests/rules.rs`, and `an_envelope_is_rejected_unless_the_source_has_a_column_for_it` in `views/tests/views/decoding.rs`.
