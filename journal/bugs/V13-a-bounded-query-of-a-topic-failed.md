# A query of the last hour failed once yesterday's records had expired

**Found by** an independent test of the fix for Q2, which caused it.

**Cause.** A search by time says nothing of records that have gone since the transaction began. So the query read from the old start, and got `72000`.

**Fix.** The search now counts in two cases. One is that an earlier search of the transaction has passed those records. The other is that the transaction has not read the partition, and a record that is left lies before the first match.
A deleted record with a later timestamp is then left out, as it would be had it gone just before the transaction, and any later query that could need it fails.

**Rejected.** The catalog could keep the highest timestamp that it has deleted. But it knows that only for whole pieces and pages, so the finder's case would still fail.

**Left,** and [since fixed](a-query-of-a-topic-lacked-expired-records.md). A partition that expires wholly has no record to go by, so the query still failed.

**Test.** `a_transaction_reads_recent_records_though_older_ones_have_expired_since_it_began`.
