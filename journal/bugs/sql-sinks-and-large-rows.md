# Four faults of sinks and large rows in SQL

Each was first shown on real processes. Their tests are in `sqljob/tests/stories.rs`, and were run only with the fixes.

**A sink that was removed and put back left dead rows in its topic.** Removing it drops its memory of what it has said, with no question asked. The new sink wrote all rows, and
no deletion for those that had gone meanwhile. Now the job remembers the topics of former sinks, and refuses one without `--drop 'earlier records of TOPIC'`.
Keeping the old memory was the rival. It loses rows if somebody has deleted the topic in between.

**A record of 600 KB stopped the whole job.** A view without a key has each value twice in its sink's record, which was then over `max_record_kib`. A sink's records may now have 16 MiB,
the highest value of that setting. Failing the view was the rival, but a failure must come and go by the row alone, and the setting can change in between. A record over 16 MiB [was mended later](a-long-record-of-a-sink-stopped-the-job.md).

**SQL's `NULL` and JSON's `null` had one key.** For `SELECT j->'a' …`, a topic folded to 13 rows where the view had 16. A key now leaves out a JSON column that is `NULL`.

**A group's key of 84 MB stopped the job, and deleting the row did not help.** A worker's message to the coordinator came to 335 MB, over the limit of a frame, presumably since manifests have whole keys.
A computed row over 4 MiB is now a failing row (`views/src/expressions.rs`). Very many files with keys of megabytes might still reach that limit: 90 keys of 900 KB, one an epoch, did not.
