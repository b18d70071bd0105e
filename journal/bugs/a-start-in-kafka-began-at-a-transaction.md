# A start in Kafka began at a transaction

**Found by** two independent tests with Apache Kafka, at `2c403a07`.

**How it showed.** Ten days of history were written in transactions, and a source with `start_at` on the ninth day counted from the second. An aborted record with a late timestamp did the same. With a transaction open during the lookup, the source counted all records from that transaction on.

**Cause.** `Topic::offsets_at` took the answer of `ListOffsets` for the start. Kafka's search also matches markers, whose timestamp is that of the commit, and aborted records. For a reader of committed records it ends at the first open transaction, and Weir took that offset for the partition's end.

| considered | why not |
| --- | --- |
| Step over a marker | The next record may be days too early |
| Ask for uncommitted records too | It finds records that may yet be aborted |
| Ask again from behind the false answer | `ListOffsets` takes no offset to search from |
| **Take the answer as a lower bound, and read from there** | |

**Fix.** The lookup reads committed records from Kafka's answer on, until one has the time, or up to the end that the partition had when it asked. Weir's own log has no transactions, and is asked as before.

**Cost.** One fetch for each partition if the answer was right. Otherwise the lookup reads from the false answer to the true one, once. It waits for a transaction that is open before the start. A start that has been looked up is kept, so a source that began too early needs another `start_at`, if only by a millisecond.

**Test.** `a_time_is_found_at_a_committed_record` in `testing/tests/sources/apache_kafka.rs`.
