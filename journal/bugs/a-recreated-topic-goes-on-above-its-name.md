# Consumers skipped records of a recreated topic, after seven fixes

**How it showed.** A consumer held offset 60 of a topic that was deleted and created again with 100 records, and got 40 of them. [L5](L5-consumer-outlives-its-topic.md) twice, [V80](V80-kafka-go-commits-into-a-topic-made-again.md), [V81](V81-a-position-outlived-its-topic.md), [V171](V171-a-seek-passes-for-a-former-position.md), [V224](V224-a-committed-position-had-no-epoch.md) and [V227](V227-an-expired-member-commits-its-former-position.md) each guessed which topic a position was from: by epochs, by what a connection had fetched, by what a member had committed, by the client's name.
Five expected failures and two scripts showed what they missed. In each, the broker gets the very request that a sound client would send.

**Cause.** Two topics of one name gave out the same offsets.

**Fix.** From cluster version 3 they do not (`catalog/src/log/deleted_topics.rs`). Each new partition has an *origin*: the highest offset at which any partition of that name has ended, or the jump of the latest restore if that is higher.
V81 had called this the only fix that covers every client, and turned it down because a checker expected offset 0. The guesses are deleted, and with them `OffsetForLeaderEpoch` and the epochs in metadata.

## Choices

All were weighed by reasoning, unless they have numbers.

| question | chosen | not chosen |
| --- | --- | --- |
| One origin for a name, or one for each partition? | One. It needs nothing stored: it follows from the ends of the last deleted topic. Fewer partitions, more, and growth later are then no special cases | One for each keeps offsets smaller. But 0.3.0's list of ends is copied into every later topic of the name, which is 32 KB each once the name has had 4,096 partitions |
| What is the partition's start? | 0, until one of its own records goes, with the origin beside it. That is the shape of a partition made after a restore, which retention, recoding, holds and SQL already knew. "The first record is still there" is `start == 0` | The origin. Every reader of "the start is above 0" would take a new topic for one with expired records, and a job in SQL would refuse each new view |
| What is the earliest offset? | The origin, so that the end minus the start is a count. A job asks with a tagged field, and gets 0 while nothing has gone. Another tag tells it that a fetch has passed no record, so a job in another cluster needs no catalog | A row in `log_gaps`. The manual has readers take its highest epoch for the latest restore, and a job in another cluster cannot see it |
| A commit below the origin? | Stored as the origin, so the successor gets the first record. At first it was stored as it came. An independent test then saw sarama get 1 of 41 records: it compares the offset with the earliest, and goes to the end without a fetch | `ILLEGAL_GENERATION`, as in 0.3.0: the member would join again and start by `auto.offset.reset`, which by default skips everything. Or to acknowledge and drop it: a hold would then hold nothing |
| Forget old names? | Never. A deleted topic has used up one of the 100,000 partitions that a cluster may ever make, so the names are bounded already. A name of 20 bytes with one partition takes 60 bytes when packed, and each further use of it 28. In memory it takes 600 bytes and a few small allocations, so under 100 MB at the limit | To fold the oldest into one floor for all names is safe too, and is the way if that limit is ever lifted. It would make every new topic begin above 0 |
| Before version 3? | The broker refuses the name, after asking the voters. So does a job's sink | To refuse in the command: voters of 0.3.0 would apply it, and old journals must replay as they did. To refuse all new topics once any was deleted: that needs no question, but stops plain use |

Version 1 kept no names of deleted topics, only their partitions. Their highest end counts for every name, which errs towards a refusal before the raise and a higher origin after it.

## What stays of the old guards

- A topic that 0.3.0 recreated began at 0, and cannot be renumbered. A commit beyond its end that the former topic had reached is still refused. Its other guards are gone, so a consumer that has been paused since before that recreation can skip. So can one whose topic is recreated during the rolling upgrade, through a broker or a leading voter of 0.3.0.
- Batches keep their leader epoch, since librdkafka 2.2 stops committing if that goes back (V224).

## Where it meets other features

| it meets | it does |
| --- | --- |
| a restore | A lost topic's offsets are below the jump, which is the least origin afterwards, for any name |
| expiry, and deleting records | Nothing at or below the origin moves the start, so a delayed `DeleteRecords` with an old offset does nothing. Once a record has gone, lower fetches are out of range |
| a hold | An offset below the origin holds all records, and does not keep an empty topic from being deleted. A hold goes on covering the name: an independent test saw one without members lose 15 of 20 records of the next topic, since its consumer never subscribes again. The price is that a forgotten hold keeps that topic too |
| a fetch under way | One that found its partition emptied by the deletion was told "out of range", and its consumer would reset. It now hears that there is no such topic |
| a job | It reads from 0, passes to the origin, and knows its topic by identity as before. A program built with 0.3.0 takes the offsets below the origin of an added partition for compacted, and stops |
| a crash, or a command given twice | The origin is set by the command that makes the partition |

**Tests.** `log/tests/recreated.rs` in the catalog draws 200 histories of deletions, growth, restores and a raise. `recreated.rs` in the log's simulated tests and `topic_identity.rs` in the command's have the rest.

## With real clients

Thirteen consumers at their defaults read 60 records. The topic was recreated with 100 while they were paused, and once more with 100 while they ran. One run each, on three machines:

| of each 100 | 0.3.0 | now |
| --- | --- | --- |
| librdkafka and Java, as members and not; sarama; franz-go without a group | 100, 100 | 100, 100 |
| kafka-python, as a member and not; aiokafka without a group; kcat | 0, 100 | 100, 100 |
| aiokafka as a member | 0, 0 | 100, 100 |
| franz-go as a member | 200, 100 | 100, 100 |
| kafkajs | 0, 100 | 0, 100 |

kafkajs, by its behaviour, drops its position and joins again. Its group's offsets went with the topic, so it starts by its default, at the end. The next section closes that.

## A member that joins again

A deletion now notes the topic's name in each group that had an offset there (`Group::outlived`). While such a group has members, the catalog answers with the origin for each partition of that name in which it has no offset.

| option | verdict |
| --- | --- |
| Commit the origin for those groups when the topic is created | A tool would then find offsets in a topic that the manual says has none, and each added partition would need the same |
| Commit it when a member joins | The member may join before the topic exists, and its next round of joining reaches no command of the catalog |
| Answer with the origin, and store only the name | Chosen. A group without members shows no offset, as before |

The name goes with the group, or when a tool deletes the group's offsets in the new topic. It takes 64 bytes and its length of the founder's room, and keeps the group for as long as an offset would.
A group that never committed anything in the topic has no place to keep: it starts by `auto.offset.reset` at every rebalance, as on Apache Kafka.
