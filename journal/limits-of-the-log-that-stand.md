# Limits of the log that were looked at again, and stand

Each was weighed by reasoning and by reading the code. None of the options was built.

| limit | what would close it | why that was not done |
| --- | --- | --- |
| A consumer that has read a newer topic of a name skips the records of the older one that is brought back | Answer a position inside the jump with `OFFSET_OUT_OF_RANGE`. Clients drop records below their position, so nothing else reaches them | With the default `auto.offset.reset`, it then also skips what was written after the return, which it gets today |
| The same, for a group's members | Expel them at the return, so that they start from the group's restored offsets | The manual promises that they keep their position, and it does nothing for consumers that pick their partitions. Stopping the consumers first has the same effect, so the manual and the command say that |
| A hold keeps nothing for a consumer that names its own first offsets, until it commits | A request that names the group | The consumer sends none. `Fetch` has no group |
| The refusal of duplicates in a new epoch fails records that are stored, and lets some through | Refuse every new epoch in a job's topics | Java's client and librdkafka begin one after any failed record, so one record that is too large would stop a producer for good |
| A delayed `DeleteRecords` or shorter `retention.ms` that is never repeated takes effect | A day's grace, as a deleted topic has | Undoing it would need a new command, and both are used to make room at once |
| A delayed setting from sarama, kafka-python or aiokafka undoes a later one | Refuse such a change once, as for other clients | These send each change to any broker and never repeat it, so a second plain change would fail |
| A bound on `timestamp` passes a record with a future timestamp that expired before version 3 | Refuse every such bound on a partition that had lost any record by then | No time is known to be safe, so all those topics would lose bounds and `start_at` for good |
| A running producer that changes its user can store its first batch twice, or stop | Make ids unguessable, and key streams by the id alone | Readers see producers' ids in the batches. A user who may read and write could then fence another's producer |
| The same | Note each id's owner, and carry its stream over to the new user | It needs a series of ids for each user, and a copy that is still under way as the old user would pass. This one is worth building |

Two leads lose nothing:

- After over 16 deletions of one name and a return, `end_of_nameless` can count forgotten topics as nameless. New topics then begin above 0, which every reader allows for.
- A topic in the trash keeps the extents that were not yet recoded, for a day at most, and is given up when the disks run short.

Two races were found by reading, and were closed without being reproduced, so no test shows them:

- A broker that serves all partitions to a zone could learn during a fetch that it no longer led one, from a survey older than that fetch, and give a stale end. It now asks for the bounds again (`log/src/api/fetch.rs`).
- The last member's leaving could undo a newcomer's note that the group has members. The newcomer's first heartbeat now makes that note again (`log/src/api/groups.rs`).
