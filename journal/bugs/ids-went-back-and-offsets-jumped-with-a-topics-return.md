# Ids went back, and offsets jumped, when a topic came back

**Found by** independent tests of the log and of added jobs, at `2c403a07`.

**How it showed.** Each time, a topic had been brought back over a newer one of its name.

- A running librdkafka consumer read on, but never committed again, with no error.
- `log.TOPIC` at an epoch that had read the newer topic gave the older one's records: a sum of 10 for 1,000.
- An added job took the jump for compaction. With a start in that topic it never committed, and no upgrade could give it a new view.
- The console's counts of records, consumers' lag and the forecast of a shorter retention counted the jump as records.

**Cause.** Three places took it that a name's partition ids only grow, or that only a restore makes offsets jump, and each worked out the consequences for itself.

**Fix.** Each fact is stored, or has one home.

| fact | its home | it replaces |
| --- | --- | --- |
| The offsets that a partition has passed over | `Catalog::jumps`, and `Gaps::jumps` for those who ask the voters | Four pieces of arithmetic, of which one knew of a topic's return |
| The leader epoch of a batch | `Layout::ranks`: the partition's id until a return or a restore at cluster version 4, and then one constant above all ids | The id alone, which a return or a restore lowers. librdkafka compares positions by epoch first |
| Which epochs have read this very topic | `Epochs::read_before`, one range for each of its lives, from version 4 | A search for a hole among the lower ids, and one range that stretched over the namesake's time |

**The first fix gave every batch that constant at the raise to version 4.** An independent test then restored a backup from before the raise, which is the only way back from one. The epoch fell in every topic, and a running consumer stopped committing: the fix had caused its own bug. Now the raise changes no epoch. It can still fall if a cluster goes back behind the raise after a return or a restore at version 4.

**A first idea that was too coarse** was to refuse every epoch before a topic's return. That is safe, but it would also refuse epochs that have read the topic itself, after a plain deletion by mistake. It remains the rule for a topic that came back at version 3, once any topic has been deleted for good or is in the trash.

**Cost.** 16 bytes for each of a topic's last 16 returns.

**Tests.** `every_job_and_every_count_passes_over_the_jumps_of_a_return_and_of_a_restore` and `an_epoch_that_has_read_a_namesake_is_not_taken_to_have_read_the_topic_that_came_back` in the catalog's `log/tests/trash.rs`, and `undeleted.rs` in the log's simulated tests.
