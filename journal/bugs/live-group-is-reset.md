# A stranger could reset and delete a group that had members, and not one that had stopped

**How it showed.** With a consumer running, an admin client set its group's offset from 50 to 10, and then deleted the group. Apache Kafka refuses both.
And once the consumer had stopped, an admin client that had connected before its last commit got a closed connection.

**Cause.** A commit with no generation, and a deletion, never looked at the members. The second fault came from the guard against [requests that were held up](A8-offset-goes-back.md), which took the members' commits for later requests of the same client.

**Fix.** The broker says what the sender is to the group, and one function in the catalog decides for commits and deletions alike (`Groups::admit`). It answers as Apache Kafka does: `UNKNOWN_MEMBER_ID`, `NON_EMPTY_GROUP`, `NOT_COORDINATOR`,
and `REBALANCE_IN_PROGRESS` to a member that has no assignment yet.

- A check in the broker alone would not do. Members live in its memory, so after it fails the next coordinator sees an empty group until they join again. The catalog now notes which broker knew of members, and keeps strangers out for
  their session timeout after the brokers have changed. The last member to leave clears that note.
- A first version began that wait again at any event of a broker's session. A test showed it starting over when the dead broker's session ended, so now only a change in the serving brokers does.
- What members wrote no longer counts as overtaking a stranger's request.

**Tests.** `log/tests/simulated/live_groups.rs`.

**Left.** If two clients that are no members change the same offsets, the one on the older connection still has it closed, where Apache Kafka takes both. That request is the very same as one that was held up, and would undo a later commit.
If members die without leaving and the brokers change, a reset is refused for one session timeout after that change.
