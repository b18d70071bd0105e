# The status said "whole" beside a machine that it had just found down

**Found by** an independent test of the operator's tools. A script replaced the disks of three zones, and waited for "whole" between them, as the runbook says. It lost every record.

**Cause.** `missing_copies` came from the catalog alone, which counts a store until the voters have missed its beats for about 0.75 s.

**Options.** Never saying "whole" while a machine is down is wrong once its copies have been made elsewhere. The list of processes misses a store that has just restarted with an empty disk, and has yet to tell the voters.

**Fix.** The status asks each store that the catalog believes in, and counts the copies of one that does not answer as missing. It takes the census *after* that.
A store listens only once it has joined, so an answer proves that the census knows of this run of it. No clock is involved. Rolling restarts and the metrics use the same report.

**Cost.** One more request to each store, and one more round to the voters. The stores' port must be open to wherever `weir status` runs, as the manual already demanded.

**Test.** `a_store_that_has_just_stopped_is_missed_before_the_voters_miss_it`.
