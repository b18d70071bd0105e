# The cure for a full disk filled it

**Found by** an independent test under stress. Shortening the cluster's retention had a large topic copied to segments, until the stores were full and no epoch committed.

**Cause.** The copy did not ask for room, and went one whole partition after another. No shared extent is freed until all partitions have passed its mark, so the topic had to fit twice.

**Options,** weighed by reasoning.

| option | why not |
| --- | --- |
| copy while there is room for input | It takes the producers' room and frees none. And retention is shortened just when that room is 0, so even billing's few contracts would never be copied |
| copy one mark after another | Several marks can lie in one extent, so stages that free nothing would add up |
| **copy all if it fits, and otherwise up to the first mark with which an extent goes** | chosen |

**Fix.** `catalog/src/log/leeway.rs`, for copies and compactions alike. A stage may take half of the room for input, or else a 40th of what is stored, which is at most a quarter of the job's tenth and comes back with the stage.
In a log of steady size a mark is a 128th. If no stage fits, the status says how large it is. It is only a query, so it works at cluster version 1.

**The fix stopped compaction where it was needed most,** as an independent test of it found: a compaction was charged with all that it reads. One that does not fit is now handed out with a limit on what it may leave.
The broker knows that size before it writes anything. The test is `a_topic_that_fills_the_disks_is_compacted_if_what_is_left_fits`.

**Left.** A log that was written within a few marks has large stages, and needs room from the operator. So does a topic in a bucket of which one mark is larger than half of the free disks. Repairs and the ledger's merges still do not ask for room (K88).

**Tests.** `a_topic_that_does_not_fit_twice_is_copied_in_stages_that_each_free_room`, which catches the old behaviour as the planted bug `log-copies-without-room`, and its neighbour in the log's `room.rs`.
