# L5: a late commit made a consumer skip the start of a topic that was made again

**Found by** an independent test of the log.

**How it showed.** A commit of offset 60 hung in an outage. The topic was deleted and made again. The commit then arrived, and the restarted consumer got 40 of 100 records.

**Cause.** A commit names its topic by name, and deleting a topic removed its offsets without leaving a mark.

**Fix.** A commit is compared with the last deletion of its topic's name, [as any request is](L1-late-deletion.md) (`Log::check_topics_of`). Offset 0 is always taken: it skips nothing, and it is what a hold or a tool commits first.
Marking the users whose offsets were removed would have missed a group's first commit. The versions of `OffsetCommit` that clients speak have no topic id.

**Cost.** It needs cluster version 2. A consumer that outlives its topic has its connection closed once. A connection's first commit of a partition goes through the topics once, on each voter.

**Left.** A consumer that keeps running sends its old position again on a new connection. That was [fixed later](L5-consumer-outlives-its-topic.md).

**Test.** In `log/tests/simulated/late.rs`: `a_members_late_commit_does_not_reach_the_next_topic_of_the_name`, and the last kind in `nothing_that_was_meant_for_a_deleted_topic_reaches_the_next_of_its_name`.
