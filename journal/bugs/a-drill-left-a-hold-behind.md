# A drill left a hold in the cluster that it read

**Found by** an independent test of backups and restores, at `2c403a07`.

**How it showed.** A job read another Weir cluster with `group = "hold:usage"`. After a drill of its backup had been deleted, nothing expired in that other cluster any more.

**Cause.** A restored cluster gets a group of its own, whose name begins like the original's so that the same rights cover it. The beginning is also what makes a group a hold.

**Fix.** With `--drill` or `--jump`, the prefix is left out. Any other restore keeps it, and says that the group must be deleted with the cluster.

We first meant to drop the prefix in every restore. But going back to a moment also gets a group of its own, and that cluster is meant to stay. It would have lost, in silence, the one thing that keeps its input from expiring. A hold too many wastes room, and a hold too few loses records.

**Cost.** A drill that falls behind the other cluster's retention stops, as any reader without a hold does.

**Test.** `a_drill_takes_no_hold_in_the_cluster_that_it_reads` in `cli/tests/operate/rehearsals.rs`.

## A drill also hid earlier restores from 0.3.0

The same test suspected this from reading. Each restore deletes the records that its own outdates, and a drill's record has a name that 0.3.0 does not know. After a drill, a restore with that release saw no earlier restore at all, and could give out its offsets again.

A drill now deletes only the records of drills. That leaves one more empty file. The test is `a_drill_leaves_the_record_of_a_real_restore_for_releases_that_know_no_drills`, beside the other.
