# Refused and repeated batches pushed records out of the log

Found by a tester who read the code.

**How it showed.** With `retention_mib`, a producer that sent only repeats and batches that were out of order made the log delete its one record. Nothing newer had been appended. Held records were safe.

**Cause.** A flush is stored before the catalog decides on its batches, and all its bytes counted as newer data.

**Fix.** The bytes of batches that were not appended do not count (`catalog/src/log/retention.rs`). A flush of nothing else counts as one byte, so that a mark follows it and its extent can still expire by age.

**Test.** `refused_and_repeated_batches_push_no_records_out` in `catalog/src/log/tests.rs`, seen to fail first.

**Cost.** Such bytes lie on the disks until the records around them go, and `retention_mib` no longer bounds them. So a producer that does nothing but repeat itself can fill the disks, which stops writes and loses nothing.
A shorter `retention` frees them. No format has changed.

**Attack.** Somebody who had not written the fix sent 20 MB each of repeats, of batches after a gap, of a stale epoch and of an unknown producer, with `retention_mib` at 8. The old build deleted the one record, and the new one kept it.
Records that were too large took no room in either. New records between repeats still pushed old ones out. A flood of repeats filled the disks: shortening `retention_mib` then freed nothing, and shortening `retention` freed all. The old build did the same under that flood. Nothing new was found.
