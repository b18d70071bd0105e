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

**Left.** A connection is dated when the broker takes it up. Java's client, librdkafka and the job wait for an answer before they commit, and so does anybody who logs in. A client that
does not could have its whole connection wait at a paused broker. Its commit is then stopped only because the broker takes the connection up before it has heard from the voters again, or sees that it is closed.
