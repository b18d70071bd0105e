# Two fixes changed the formats of cluster version 3

**Found by** reading the changes since `2c403a07`, once that commit counted as a release. No release had them.

**How it would have shown.** [Two fixes](three-doubts-about-upgrades.md) were written as if version 3 were still open.

- Checkpoints noted the views that are complete in place of those that lack a row. A worker of `2c403a07` would have found no flaw, and let a view give a new reader too few rows. A newer worker would have found no complete view, and read the log where its neighbours did not.
- The directory of views no longer listed readers. A console of `2c403a07` would have set a floor on a view that another reads.

**Fix.** At version 3, both are written and read as that release does. A flaw is now noted whichever release has planned the job, which means the same to it. From version 4 on, a checkpoint lists the complete views, and the directory has no readers.

**Cost.** Between the raise and the job's next checkpoint, no view gives its rows to a new reader, so such an upgrade reads the log or is refused. At version 3, a checkpoint of version 2 still passes for having no flaw.

**Tests.** `cluster_version_3_has_the_facts_that_its_release_reads`, and `nor_does_one_that_an_earlier_release_has_planned` at both versions.
