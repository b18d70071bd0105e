# Q16: a long record of Apache Kafka counted only if it was not compressed

**Found by** an independent test of outside systems.

**How it showed.** One record of 70 MiB counted when it was sent plain, and was a reject with gzip.

**Cause.** The limit of 64 MiB was there to save memory, so it was applied only to what had yet to be expanded.

**Fix.** `Salvager::step` applies it to every record. Lifting it was no option, since a few kilobytes can expand to any size.

**Cost.** One comparison for each record. A plain record over the stated limit, which used to count, is now unreadable, also for a view that reads it again.

**Test.** `a_record_that_is_too_long_or_unreadable_is_marked_and_hides_no_other` in `crates/services/kafka/src/batch/salvage.rs`.
