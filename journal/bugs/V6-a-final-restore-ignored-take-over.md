# V6: a final restore ignored `--take-over`

**Found by** an independent test of the operator's tools.

**How it showed.** A move to a new prefix had been rehearsed there. The real restore advised `--take-over`, accepted it, and used the final backup up. The job never committed.

**Cause.** An incarnation inherited its bucket only after a loss. Without one, the rehearsal's objects stayed newer than the catalog, which looks like old disks.

**Options.** The restore could delete them, but it would do so before it knows that it has the backup. It cannot move the count of objects in the catalog either: all machines must work out the same one, and only the first lists the bucket.

**Fix.** With `--take-over` the count of objects jumps also when offsets and epochs do not, and the job sweeps what it finds.
That changes what a command in the journal does, so it needs cluster version 2. At version 1 the first voter's restore refuses before it claims the backup, and names the ways on.

**Cost.** None beyond that refusal.

**Test.** `operate::rehearsals::a_move_takes_over_the_bucket_of_its_rehearsal`.
