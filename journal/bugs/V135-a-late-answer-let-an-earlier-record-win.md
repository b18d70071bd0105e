# V135: with Apache Kafka, a row outlived its deletion after a recovery

**Found by** an independent test of connectors. The fix for [U7](U7-key-in-two-partitions.md) caused it.

**How it showed.** One worker was killed, and another's link to Kafka stalled for some seconds. A row was committed, and then deleted in another partition. It stayed for good, under "All is well".

**Cause.** In each generation a worker notes that all records up to the partitions' ends came before the end of an epoch. It took the epoch in which it had *asked*. Its answer came later, and so had records that came after another worker's answer for that epoch.

**A first attempt** took the epoch after the answer. That is sound, but what was read at cluster version 1 then had no order against what was sent just after the first commit, and a test of that failed.

**Fix.** That question is put ahead of the exchange. Its answer counts for the epoch whose barrier this worker has yet to pass on, and no worker asks after an epoch until it has every barrier.

**Cost.** One more operator for each source with a primary key on Apache Kafka, not timed. A generation's first barrier may wait 2 s longer.

**Test.** `without_stamps_a_late_answer_after_a_recovery_lets_no_earlier_record_win`, with the old rule as a planted bug.
