# A6: a cluster that was founded again skipped the start of its new log

**How it showed.** After a total loss, a cluster was founded again from the same `cluster.toml`, and a savepoint was imported with
`--new-input`. The job started at the old log's offsets, and 100 of 300 new readings were never billed.

**Cause.** The built-in log is known only by the cluster's id, so the import took the new log for the one that the savepoint had read.

**Fix.** A cluster that can still import has a new log, whatever its id. So the import gives another name to every identity in the
savepoint that equals its own log's, also those of dropped sources (`engine/src/import/exported.rs`). The usual rules for another input then apply.

**Test.** `a_cluster_that_is_founded_again_with_the_same_id_reads_its_new_log_from_the_beginning` in
`testing/tests/upgrades/export.rs` failed without the fix. The first reproduction now bills all 400 readings.

**Cost.** Such an import needs `--new-input`, as one into any other cluster does.

**Attack.** Only read, with the sources that were dropped and a second import of the same state in mind. Nothing was found.
