# A closed copy sent consumers back

**Found by** an independent test of the operator's tools, by following the runbook. A consumer that was ahead of the copy got `OFFSET_OUT_OF_RANGE`, and read the whole topic again.

**Cause.** A closed copy withheld epochs, but answered the queries by which a broker confirms a partition's end or a group's offsets.

**Fix.** The voters' leader has a broker ask again for as long as the cluster is a copy. Brokers already give no answer that they cannot confirm, so this covers every request. `weir lookup` and `weir export` refuse too.
A check at the broker's start was rejected: it would have to wait for the voters, and a cluster can be found to be a copy later.

**Test.** `a_closed_copy_tells_no_consumer_where_a_partition_ends`.
