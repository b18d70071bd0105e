# K91: a partition that could not be read failed the others of its fetch

**Found by** [a reading of the code](../recoding-attacked.md), and now reproduced in the simulator.

**How it showed.** With every copy of one block damaged, a fetch of two partitions got `KAFKA_STORAGE_ERROR` for both. So a consumer of both could read neither.

**Cause.** A fetch reads all its partitions at once, and had one outcome. An absent bucket takes the same path.

**Fix.** After that error they are read apart, eight at a time and for up to 2 s, from a random one on (`history::read_each`).

**Cost.** None while all can be read. The error comes up to 2 s later, and takes a query for each partition.

**Test.** `a_partition_that_cannot_be_read_fails_no_other_of_its_fetch` in `log/tests/simulated/reading.rs`, seen to fail.
An independent test of the bucket found the same on real processes: a consumer of two topics got none of the 2,000 records that were on the stores. It now gets all, with a silent bucket and with a dead one.
