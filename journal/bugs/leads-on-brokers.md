# Leads on brokers

These came from earlier readings of the code. None loses a record or gives a wrong answer. Only the first two were run again.

| lead | outcome |
| --- | --- |
| A long compaction holds up recoding | [Fixed](V84-a-compaction-held-up-recoding.md), but for a topic's first |
| K91: one partition fails the others of its fetch | [Fixed](K91-one-partition-failed-its-whole-fetch.md) |
| K91: an old retry can need the bucket | **No fix is possible** without a checksum of every batch for ever. Only the stored records show whether it is a retry, so it gets a retriable error until the bucket is back |
| K43: punctual records are refused if most voters' clocks are over an hour slow | **As promised.** P90 bears one wrong clock. Brokers see just what they would of right voters and a fast producer, which P90 makes them refuse |
| K31: a user can take a group's id first, store without limit, or slow others | **Missing features:** rights by group, and quotas. [C18](C18-suspected-from-reading.md) judges each. Nothing was built |
| K49: on very slow links a retry waits for the flush under way | **Not tried.** That flush may hold the first try, so the answer depends on it. [Those producers](retries-waited-for-a-flush.md) send more than their links carry |
| K29: users' shares for members and for reads add up | **Not tried** |
| K47: one request of 32 MiB can hold a flush for about 2 s. K91: dictionaries beyond 320 MiB are read again | **Not tried.** Both cost only time |
