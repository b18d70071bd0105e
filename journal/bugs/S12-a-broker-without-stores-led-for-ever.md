# A broker that reached no store led for ever while no job ran

**Found by** an independent check of clients' histories, with a firewall on one machine of a cluster that awaited an import.

**Cause.** A broker gave way only when two checkpoints in a row showed that others could write. Without a job none came, and with a long interval they came late.

**Fix.** That evidence is replaced. The broker asks up to four others for a small write (`log/src/stall.rs`), as the coordinators ask each other. One must succeed within a twentieth of the wait, and the broker must still be stuck 5 s later.
The question is a tagged field of `ApiVersions`, which only the cluster's own processes may use.

**Rejected.** Asking through the catalog would wait for cluster version 2, and give every broker one more watch. Other brokers' flushes are no evidence in a cluster whose producers all wait for this one.

**Cost.** A broker of 0.2.0 does not answer, so the rule needs two upgraded brokers.

**Test.** `a_broker_that_reaches_no_other_store_loses_its_partitions_though_no_job_runs`, in the log's `failover.rs`.
