# V8, the rest: a hold held nothing in a topic in which it had never committed

**Found by** the author of [V8's fix](V8-hold-misses-a-partition.md).

**How it showed.** An archiver subscribed to an empty topic as `hold:archive`, and stopped. The topic's first records expired unread.

**Cause.** The catalog knew a hold's topics only from its offsets, and clients commit none until they have read a record.

| option | judgement |
| --- | --- |
| commit 0 at a join | the consumer would get an offset that it never committed, whatever its `auto.offset.reset`. It cannot cover a topic that is made later |
| hold whatever an `OffsetFetch` names | it would cover consumers that pick their own partitions. But tools that report lag ask about every topic |
| **keep the names that members subscribe to** | chosen |

**Fix.** A member of a hold is welcomed only after `SubscribeHold` has stored its topics' names. A name goes when the hold's last offset there is deleted, when a tool deletes an offset where there is none, or with the topic or the group.

**Cost.** A new command, so cluster version 2. One more command for each join of a hold. A hold that was tried once and forgotten now keeps its topics until it is deleted.

**Left.** A consumer that picks its own partitions tells the broker nothing that a tool does not. It has to commit once.
No fix exists for one that names its own first offsets: no request of it has both the group and the topic. One that asks for the group's offsets sends just what a tool that reports lag does.
`a_topic_is_held_for_a_consumer_that_is_no_member_and_has_yet_to_commit` is expected to fail. `a_tool_that_asks_for_a_holds_offsets_in_another_topic_keeps_nothing_there` sends that same request, and needs the opposite.
That was [fixed later](a-hold-without-members-held-nothing.md).

**Test.** `a_topic_that_a_member_subscribed_to_is_held_without_any_commit_until_it_is_released` in `log/tests/simulated/holds.rs`.

**A member that ran through `weir raise-version` was missed,** as an independent test of the fix found, since only a join notes its topics. Its next heartbeat now has it join again.
