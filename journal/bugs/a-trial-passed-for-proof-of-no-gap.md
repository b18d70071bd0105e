# A trial passed for proof that a topic has no gap

**Found by** reading the code. The first was a limit in [a view's past](../a-views-past.md).

**How it showed.** In the simulator, with one record compacted away 10 MB into a topic that is slow to read:

- `is_intact` read for a second, and said that the topic had lost nothing. New views would have built on state of an earlier release that lacks records.
- A source with a start was added while the job was still in its first read of that topic. The trial passed, the job's own reader excused the gap, and the new view appeared without the record.

**Cause.** A timed read can only find a gap. That is enough where the reader later stops at one, and in these two places nothing did.

**Fix.** `is_intact` uses the complete search. Weir's log knows how far it was compacted, so that is short there. On Apache Kafka it reads the topic, and the upgrade is refused after 20 s, with the advice of `inherited = 'allow'`.
While a new source with a start is catching up, the job's reader excuses no gap from that start on.

**Cost.** A large topic on Apache Kafka can no longer prove such state whole. In the second case the job stops at the gap until the source is taken out again.

**Tests.** `a_topic_is_not_intact_however_far_its_first_gap_lies`, and `a_source_with_a_start_does_not_share_the_excuse_of_a_first_read`.
