# A13: journals were never scrubbed

**How it showed.** On three machines a bit rotted in one journal, and 100 s later in another. After the next restart the cluster waited for ever.

**Cause.** A running voter never read its journal.

**Fix.** It reads the journal back by name every 20 s, or a second for each MiB, beside its writes. If that fails it writes the journal again from memory.

**Test.** `journals_that_rot_under_running_voters_are_written_again` in `meta/tests/stories.rs` failed without the fix. The first reproduction now says `gone`.

**Cost.** At most 1 MiB a second of reading for each voter.

**The page cache** at first hid rot beneath it until the next power cut, from the stores' scrubbing too. Both now drop a file's cached pages before they read it (`File::drop_cache`), at the cost of reading them from the disk again.
`a_journal_that_rots_beneath_the_page_cache_is_written_again`, and `scrubbing_finds_rot_beneath_the_page_cache` in `store/tests/stories/damage.rs`, failed without that. They run on the simulator.
The real call is `posix_fadvise`, on Linux only, and does not reach a cache in the device.

**Attack.** Only read, and run in the seeds of [A9](A9-three-old-disks.md).

On real processes, `strace` shows the call succeed, and a running voter then reads its journal from the device. The first reproduction still says `gone`. No rot was put beneath a real cache.
