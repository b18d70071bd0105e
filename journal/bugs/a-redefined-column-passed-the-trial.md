# A redefined column of times or ids passed the trial

**Found by** an independent test of [the rule for changed sources](../which-records-count-after-an-upgrade.md), a few minutes after that was built.

**How it showed.** An upgrade kept the name of the watermark's column, and took it from the Kafka timestamp. It needed no `--drop`, and all closed windows vanished, also from a sink. Another kept the name of the column of `dedup_by`, and changed its type. Of 30 records, 8 still counted.

**Cause.** The trial compares digests of the offsets that two sources have accepted. That proves nothing about times, and it is taken before repeats are dropped. So the trial is sound only if both columns mean the same, and we compared just their names. That is the very mistake that the rule was to end: a name stood in for a fact.

**Fix.** The whole definitions must be equal: type, precision, `NOT NULL` and `METADATA`. Otherwise the upgrade needs the waiver. A harmless change of those two columns, such as adding `NOT NULL`, now needs it too.

**Test.** `a_column_of_times_or_of_ids_that_keeps_only_its_name_is_another` in `sqljob/tests/windows/upgrades.rs`.
