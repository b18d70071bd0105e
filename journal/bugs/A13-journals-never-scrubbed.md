# A13: journals were never scrubbed

**How it showed.** On three machines a bit rotted in one journal, and 100 s later in another. After the next restart the cluster waited for ever.

**Cause.** A running voter never read its journal.

**Fix.** It reads the journal back by name every 20 s, or a second for each MiB, beside its writes. If that fails it writes the journal again from memory.

**Test.** `journals_that_rot_under_running_voters_are_written_again` in `meta/tests/stories.rs` failed without the fix. The first reproduction now says `gone`.

**Cost.** At most 1 MiB a second of reading for each voter.

**Left.** Like the stores' scrubbing, it reads through the page cache, so rot beneath a cached page shows only once the page is dropped.

**Attack.** Only read, and run in the seeds of [A9](A9-three-old-disks.md).
