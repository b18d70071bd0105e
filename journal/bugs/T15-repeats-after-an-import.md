# Repeats counted twice after an import

**Found by** an independent test of the operator's tools. A new cluster was tried with one record, and switched off for a minute. After a move to it, 20 payments that were resent within seconds counted as 40.

**Cause.** Imported ids were stamped with the time of day. Records are compared by their append times less all stops and jumps since the log's first append, so the two had drifted apart.
The ids also kept the old cluster's times, which could have dropped a rightful later use of an id whenever the new log's time reached them.

**Fix.** The import asks each source's own clock. For Weir's log that is a command, since it must also *start* that clock: otherwise a stop between the import and the first append would count as time.
The old times are dropped. Any record up to a horizon after the import is a repeat, since producers may have been sending to the new log for long before it.
Apache Kafka's ids are stamped with the job's reading time. Other sources keep their own times, as before.

Leaving ids unstamped until the first record needs no clock at all, but an id's deadline is read from its bytes when files merge.

**Cost.** One command for each share of an import. A cluster of 0.2.0 that still awaits its import needs `weir raise-version` first, if the job has `dedup_by`.

**Test.** `an_import_restarts_the_horizon_by_the_time_of_the_new_log`.
