# A broker without the time kept its partitions, and refused all writes

**Found by** an independent check of clients' histories. A firewall kept one machine from three of five voters, but not from their leader, and its broker restarted. Nothing was acknowledged there for 100 s, under "All is well".

**Cause.** Since the fix for V9 a broker takes no batch until most voters have told it the time. Only flushes counted as stalls.

**Fix.** That wait now counts too, by the rule of [S12](S12-a-broker-without-stores-led-for-ever.md). Only a broker that has the time answers a trial, so nobody is left out while all lack it.

**Test.** `so_does_one_that_too_few_voters_tell_the_time`, in the log's `failover.rs`.
