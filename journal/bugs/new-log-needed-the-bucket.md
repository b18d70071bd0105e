# Log that was written during an outage of the bucket could not be read

The promise check found it, in `bucket-outages`.

**How it showed.** The bucket was away, and brokers restarted. Consumers then got `KAFKA_STORAGE_ERROR` for records that were still on the stores, until the bucket was back. Nothing was lost.

**Cause.** A recoding let all of its extents move to the bucket, also that of its dictionary. A broker that had the dictionary in memory went on recoding with it during the outage.

**Fix.** Dictionaries stay on the stores. For 4 million meters whose ids are numbers, that is about 32 MB a day in each copy.

**Test.** `what_is_recoded_during_an_outage_is_read_without_the_bucket`, in `simulation/tests/traps/offload.rs`. It catches the old behaviour as the planted bug `log-offloads-dictionaries`.

**A second, found by reading.** The manual says that compacted topics stay on the stores, but records that were copied before their compaction did move. In an outage that compaction would fail again and again.
Its partition would copy nothing meanwhile, so all recoding and retention would wait. Now none of its segments move. The test is `records_that_wait_for_their_compaction_stay_on_the_stores`.
