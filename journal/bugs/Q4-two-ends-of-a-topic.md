# One statement saw two ends of a topic

**Found by** an independent test of the ledger's SQL: each key's share of all records added up to 102.6%.

**Cause.** Each scan of `log.TOPIC` asked for the bounds afresh.

**Fix.** A statement takes one snapshot of all topics' partitions and bounds, when it first reads a topic. A transaction takes it with its epoch, at its first query.
Waiting for the transaction's first read of a topic would be cheaper, but would show records that came after the transaction began.

**Cost.** Two more queries of the catalog for each `BEGIN`, and 32 bytes for each partition while it lasts. Queries outside a transaction that read no topic pay nothing.
A transaction that polls a topic no longer sees new records, which the changelog says.

**Test.** `a_transaction_sees_one_state_of_a_topic_or_an_error`.
