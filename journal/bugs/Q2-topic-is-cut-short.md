# A query of a topic ended well without the records that had expired under it

**Found by** an independent test of the ledger's SQL: `COPY log.events` gave 23,000 of 256,000 records.

**Cause.** A partition whose reading had not begun was allowed to start later, so that a query would not fail if retention moved just as it was planned. But a scan reads a few partitions at a time, so "not begun" could last for as long as the query.

**Fix.** Nothing is forgiven. The bounds are those of [one snapshot](Q4-two-ends-of-a-topic.md), and before and after each fetch the node asks the catalog whether that very partition still has those records.
That also catches a topic that was deleted or made again, which a broker knows only by name. Compaction moves no bound, so the catalog now counts its steps, from cluster version 2 on. Any of these gives `72000`.

Holding the records for the query was the other option. A reader could then stop retention, and fill the disks.

**Cost.** Four small queries of the catalog for each 2 MiB fetched. A query from a topic's very start now fails if retention passes it, and so does a read that overlaps a compaction.

**Tests.** `a_transaction_sees_one_state_of_a_topic_or_an_error`, `a_compaction_under_a_transaction_is_an_error`.
