# L16: a tool cannot reset a group after a consumer that is no member has committed (open)

**Found by** an independent test of the log. It came with [A8's fix](A8-offset-goes-back.md).

**How it shows.** An admin client looks at a group. A consumer that picks its own partitions commits. The admin client's reset then closes its connection. Java's client asks again, but librdkafka reports `_TRANSPORT`. A second call succeeds, and nothing is lost.

**Cause.** The reset is byte for byte a commit that was held up and overtaken, which must be refused.

**Tried: close the tool's connection beforehand,** while it is idle, and answer the consumer's commit after that. It was built (`Onlookers`, in the commit "Stop taking plain admin requests for late ones") and taken out again.

- It helped when the consumer committed only once.
- With four commits, 10 of 10 resets still failed. librdkafka connects again within a millisecond, so the next commit overtakes the new connection too.
- On a cluster of one machine it did harm. librdkafka had then lost all its brokers and started over, and its next call got no answer in 20 s.

Closing each new connection too would put a tool that only watches at risk at every commit.

**Rejected: let a commit with a leader's epoch count as a member's,** which a tool may undo. Then a late commit without an epoch could undo a later one, which is refused today.

**Test.** `a_tool_resets_a_group_although_a_consumer_that_is_no_member_has_committed_since_it_connected` in `log/tests/simulated/punctual.rs` is expected to fail.

**Rejected later: know a tool by its requests.** librdkafka's consumers commit on a connection of their own, so one that has described a group is a tool's, and could pass. But its reset may really have been held up, and would then undo a confirmed commit.
That trades a second call for a broken promise. The same holds for any admin request after another client's change: the broker gets the same bytes at the same times in both histories, and must refuse one.
