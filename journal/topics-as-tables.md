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

## Records that expired before cluster version 3

A bound on `timestamp` rules expired records out only by the catalog's peaks, which version 3 notes at each append. For earlier records, the oldest record that was left used to vouch for those before it. That was a guess, since producers choose timestamps.
The first peak of a partition also left out what had expired by then, so the guess outlived the upgrade, in `start_at` too.

Now `weir raise-version` notes the peaks once, from the index. Before that, no bound on `timestamp` rules an expired record out. For records that were gone by then, nothing is left to read:

| option | verdict |
| --- | --- |
| Take them to have had any time | Exact, but every query by time would fail for good on any cluster that had expired records at its upgrade. All would set `weir.expired_records = 'skip'`, and lose the check for later records too |
| Bound them by the append time of the oldest record that is left, and the hour that the log allows | It would refuse least. But 0.1.0 stored no append times and allowed any timestamp, and a clock may have gone back |
| Bound them by the time of the raise, and that hour | Chosen. Queries of earlier times are refused in such partitions |

**What cannot be told.** Take two clusters of 0.3.0 that differ in one expired record, whose timestamp is either yesterday or next year. Its bytes and its entry of the index are gone in both, so their states are equal.
Any rule that ever accepts a bound in the first accepts it in the second. The guarantees list that case.
