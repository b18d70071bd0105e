# Deleted rows stayed, if a primary key lay in two partitions

**Found by** an independent test of jobs in SQL.

**How it showed.** Rows were sent with the Kafka key `7`, as in the tutorial. A deletion needs the key `{"customer": 7}`, and so lies in another partition. After a pause of the workers, 380 of 1,000 deleted rows stayed.

**Cause.** The last record to reach the key's owner won. Nothing in the log said which of two records in different partitions was the later.

**Fix.** Each record has a position, which its key's entry keeps, also for a deletion. In Weir's log the position has a stamp that follows the order of acknowledgements.
[The design](../order-of-keys.md) has the options, the costs and what is left.

**Tests.** `sqljob/tests/keys.rs`. It plants the old rule, and a log that goes by its clock, and catches both.
