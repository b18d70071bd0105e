# A8: a group's acknowledged offset was overwritten by an older one

**How it showed.** A commit was held up at a broker that was paused or cut off. The client committed later offsets elsewhere, and then the old commit was applied.

**Cause.** `CommitOffsets` and `DeleteGroup` had no fence.

**Fix.** A fence by the group's coordinator would miss a commit that is held up between the client and a broker that stays the coordinator. So the fence is by connection
(`Origin` in `catalog/src/log/groups.rs`). The broker notes how far the catalog had got when a connection opened. The catalog refuses a commit or a deletion if another connection has
changed one of those offsets since, and the broker closes the connection. A client that still waits sends it again on a new one, and one that had given up does not.
For a member, the beginning of its generation counts if that is later, so a rebalance closes nothing. One mark for each user stands for the offsets that were removed.

**Test.** In `log/tests/simulated/groups.rs`, all seen to fail first: `a_commit_that_is_held_up_between_broker_and_voters_undoes_no_later_one`,
`a_request_that_is_held_up_between_client_and_broker_undoes_no_later_one` and `a_member_takes_a_partition_over_on_an_old_connection_but_cannot_undo_its_own_later_commits`. The first reproductions now say that it is gone.

**Cost.** A client may have to connect again: if another commits the same partition of the same group, if it commits a partition for the first time after any group of its user was deleted,
or if it turns to another broker within a heartbeat of its last commit. Each offset takes up to 20 bytes more. The voter's journal has format 4.

**A connection that is held up whole** is dated too late, by a proxy or in the queue of a paused broker. So until the broker has sent an answer on a connection, a commit that would lower an offset, and the deletion of a group that has any,
get `COORDINATOR_LOAD_IN_PROGRESS`. A client that is still there sends it again, as Kafka's protocol asks. `a_request_that_is_held_up_with_its_whole_connection_undoes_no_later_one` was seen to fail first.
A client that takes a new connection for each try must first ask something else on it. The voter's journal has format 5. A secured cluster is not affected: its handshake waits for the broker.

**Left.** On an open cluster, a client that sends without waiting for any answer, on a connection that is held up whole, can still undo a later commit in two ways. Its commit may be held up for longer than a request before it. The broker then gets
the same bytes at the same times as from a client that has read the answer and sets the offset back on purpose, which must work. So no fix is possible:
`a_request_that_is_held_up_for_longer_than_the_rest_of_its_connection_undoes_no_later_one` is expected to fail. Or its commit may raise an offset that was since set back on purpose, which looks like any client's first commit.
Java's client, librdkafka and the job wait for an answer first.

**Attack.** Three late commits still got through. Each is mended, and its test was seen to fail first.

- On real processes, the [port's new handshake](A28-impostor-broker.md) had a connection dated when its first byte came, and a held-up first request then put 100 over 200. A connection is now dated when the port
  accepts it (`a_first_request_that_is_held_up_undoes_no_later_commit` in `cli/tests/operate/doors/kafka.rs`).
- A late deletion of any group made the user's one mark its connection's own, so a late commit behind it brought a deleted group back. Such a mark is now no connection's
  (`a_late_deletion_of_one_group_lets_no_late_commit_into_another` in `catalog/src/log/tests/users.rs`).
- An administrator's commit was not compared with the mark of a deleted group's user. It is now compared with all (`an_administrators_late_commit_brings_back_no_deleted_group`, there too). So an administrator
  must connect again to commit a partition for the first time after anybody's deletion, and `each_kafka_request_needs_its_own_right` connects it after the reader's turn.

`no_client_of_an_open_cluster_can_delete_the_jobs_hold` had been given a wait of 2 s. It now has none, and asks the group's coordinator, as Kafka requires.

On the rule for a connection that is held up whole: both first reproductions find nothing. The second sets its case up only once, since it begins each try by setting the offset back in a connection's first request.
With that request sent twice, it finds nothing in 21 tries. The argument under **Left** holds, but there is a third way for such a client: the broker reads only about a thousand requests ahead of its answers, and takes those behind them for answered.
That is mended: an answer now counts only if the broker has read all that has come by then (`Reading` in `log/src/connection.rs`).
`a_request_that_is_held_up_behind_a_thousand_others_undoes_no_later_one` was an expected failure, and now passes. On real processes, a commit behind 200 to 3,000 other requests to a paused broker was taken by `6ce34e4`, and is now refused. What does not fit in the socket's buffer may still arrive after an answer, which is the first way. Real clients that seek back were not tried.

Somebody else has only read that mend, and found nothing new. A client that waits for each answer has always been caught up with, so it is never refused for this.
