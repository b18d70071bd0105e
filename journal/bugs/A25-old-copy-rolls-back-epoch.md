# A25: an old copy of the cluster rolled back a decided epoch in PostgreSQL

**How it showed.** A cluster went down between deciding an epoch and committing it, and was started from a backup. That rolled the epoch back, and the right disks no longer worked.

**Cause.** Each failed recovery begins a higher generation, so the old copy climbed over the fence. It took a head beyond its checkpoint for success, and aborted the rest.

**Fix.** Recovery begins with a new call, `Sink::settle`. PostgreSQL's refuses, before it raises the fence or rolls anything back, if a prepared transaction is of an epoch beyond the next,
or of a generation that this catalog never let write. The catalog now keeps that generation (`LastOpened`), and it does not climb while recovery fails. It also refuses a head beyond the checkpoint.

**Test.** `crates/testing/tests/sinks/postgres/recovery.rs`, `a_cluster_with_old_disks_changes_nothing_however_high_its_generation_climbs`. Seen to fail first. The first reproduction now finds nothing.

**Cost.** One more connection and two queries of the catalog for each recovery. The voter's journal has format 4.

**Left.** A snapshot of running voters, taken during the very epoch that is prepared, cannot be told from a crash before that decision: both see the same catalog and the same transactions.

**Attack.** `settle` was only read, for a sound cluster that it would refuse and for a replaced coordinator that would roll back a decided epoch. Nothing was found.
What is left was reproduced: `a_snapshot_of_running_voters_leaves_the_epoch_alone_during_which_it_was_taken` in `recovery.rs` is expected to fail. The right disks then stop, and say why.
