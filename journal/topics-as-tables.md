# Topics as tables

**The problem.** To answer a dispute, somebody must list the readings, the contract and the prices behind one bill. They are in the log,
and reaching them took a Kafka client and a program that repeats the job's rules. With `log.TOPIC` and `rejects` it is one query, which is in
[the manual](../docs/ledger.md#explaining-a-bill). A test runs that very text, and compares its sum with the bill.

| question | options | chosen, and why |
| --- | --- | --- |
| How does the node read records? | From the stores, by the log's index; or over the Kafka protocol | The protocol. The other is a second reader of the index, and would break when the log stores records in another form. It costs one more hop, and the brokers' limits apply |
| One consumer for a scan, or one for each fetch? | | One for each fetch. A consumer holds up to three answers, and a client may leave 200 queries unread. The price is a connection for every 2 MB, and a fetch ahead that is thrown away |
| How does a query learn the topics' names? | Ask the voters when it needs them; or have them in the ledger's view | The view. Every query resolves its search path, so every query would have asked. A reader says how many topics it knows, and is sent the names only when that is wrong |
| What if records expire during a scan? | Fail; or skip | Skip at a partition's start, since on a busy log that happens to every long scan. Fail in its middle, since that would leave a hole |

Answers that read the log are not cached: records come and go without a new version of the ledger.

Only a lower bound on `timestamp` limits a scan. Timestamps are the producers' own, so a record with an early one can lie anywhere after it.
