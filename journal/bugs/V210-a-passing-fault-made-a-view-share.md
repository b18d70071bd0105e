# V210: a passing fault made a view share another's groups

**Found by** a review of the fix of [V134](V134-going-back-planned-a-view-otherwise.md).

**How it showed.** While Apache Kafka was away, an upgrade that gave a reader a condition was accepted on the old groups. Those fail on rows that the condition leaves out, and the view keeps that plan.

**Cause.** An upgrade is planned twice, and took the sharing plan whenever the check of the other gave any error.

**Fix.** It shares only if that refusal advises a `--drop` of expired or compacted records. Any other error ends the upgrade.

**Cost.** Such an upgrade is refused while the topic cannot be reached. The refusal is told by its text, since it comes from another process.

**Test.** `a_reader_shares_groups_only_if_records_are_gone_and_not_because_kafka_is_away` in `cli/tests/kafka_losses.rs`.
