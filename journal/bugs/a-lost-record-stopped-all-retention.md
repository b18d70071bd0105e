# A lost record stopped all retention, and a long rewrite delayed other topics' pages

Both were found by reading.

**How it would show.** If no copy of one block could be read, in a topic with a retention of its own, no topic ever shrank again, and the disks filled.

**Cause.** Shared extents wait until such a topic has copied its records out of them, and the copy failed at that block for ever. Recoding would have failed there for every topic.

**Fix.** The new page takes over the entry as it is, and the catalog keeps its extent. A marker that says "lost" would have been simpler, but the error tells the operator to put back a disk, and that must still help.
A fetch there gets `KAFKA_STORAGE_ERROR`, as before. Compaction keeps the tombstones after such an entry.
If the entry is a page, its pieces may lie anywhere, so no flush of that time is freed before the cluster's retention says so. After that, putting back the disk may not bring them back.

**The second.** One loop both rewrote records and stored the index pages of the job's own topics. So during a compaction of hours, their entries piled up in the catalog. Each now has its own loop.

**Tests.** `a_lost_record_holds_up_neither_recoding_nor_retention_and_can_come_back`, which catches the old behaviour as the planted bug `log-stops-at-loss`, and `a_long_rewrite_does_not_delay_the_pages_of_the_jobs_topics`, in `log/tests/simulated/recoding.rs`.
