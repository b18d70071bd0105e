# A write got two replicas although three stores were up

**Found by** seed 900176 of the story `few-zones`.

**Cause.** A machine that loses power closes no connection. A writer's idle connection to its store broke only at the next write, 21 s after the store was back. The writer took that for a failure, and did without the store for a second.

**Fix.** A call to a store whose connection breaks within a second is made once more, on a new connection, within the same time limit. Stores already take a block twice as they take it once.
One that has restarted refuses an extent of its earlier session, which is not held against it, so the next extent has it again.

Forgiving a store's first failure was the other option. It needs a memory of failures, and a second power cut within that memory would still cost a replica.

The first version also called again after three seconds of trying to connect. Behind a firewall that ran into the time limit, which doubles the next one. That was seen by reading, after stories of `progress` had failed, and was not shown to be their cause.

**Cost.** One more refused connection before a dead store is avoided.

**Test.** `a_connection_from_before_a_power_cut_costs_no_replica` had two replicas before the fix.
