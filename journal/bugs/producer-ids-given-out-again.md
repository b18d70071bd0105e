# A producer that outlived a restore had its records acknowledged and dropped

**How it showed.** A tester of the operator's tools founded a cluster again, or put a cold backup back, while an idempotent producer kept
running. Its next 20 records were acknowledged, and none was in the log.

**Cause.** Producer ids were counted from 0, and the count went back with the catalog. A new producer got the survivor's id, and the
survivor's batches passed for repeats of the newcomer's.

**Fix.** Each timeline gives out a series of ids of its own, from a random place among 2^62 (`catalog/src/log/producers.rs`). An id that is in no
series is answered like one that was forgotten: it is unknown, and is admitted once its producer begins a new epoch, as clients do by themselves.

**Test.** `a_producer_that_outlives_a_restore_shares_its_id_with_no_other_and_carries_on` in `log/tests/simulated/restores.rs` failed without
the fix. `a_producer_of_another_history_is_unknown_and_those_of_earlier_timelines_are_not` in the catalog has the edges.

**Cost.** An id takes nine bytes in commands and snapshots, and not one to three. The catalog keeps 24 bytes for each timeline that gave one out.

**Attack.** The first case passes, with a new founding, a new `cluster.toml` and a backup. Java and librdkafka producers then wrote through 70 crashes and pauses of voters, brokers,
machines and whole clusters of one, three and five, 30 of them after a restore. No record acknowledged since the restore was lost, stored twice or reordered, and no such fault made a producer fail.
Java always carried on through a restore. A librdkafka producer that was sending during it failed for good, with an error, in five runs of five. So did an idle one whose id was older than the backup.
