# A12: a lone voter took damage for a torn tail

**How it showed.** On one machine, a flipped bit near the journal's end lost ten acknowledged records. One near its start had the journal overwritten with an empty one.

**Cause.** Reading stopped at the first bad record, and the file was rewritten at once. That is right only for a voter that can catch up from others.

**Fix.** A *seal* is written after all before it has been synced (`consensus/src/journal.rs`). A bad record before a seal is damage. A lone voter then does not start, and changes
nothing, unless the operator accepts the loss. It seals each write before it acknowledges it. Other voters seal with their next write, and keep a damaged journal as `voter.journal.damaged`.

**Test.** `a_lone_voter_leaves_a_damaged_journal_as_it_is_and_gives_no_old_answer` and `a_voter_that_has_others_to_catch_up_from_keeps_its_damaged_journal_aside` in
`meta/tests/stories.rs` failed without the fix. The first reproduction now says `gone`.

**Cost.** About 19 bytes in each write, and for a lone voter a second write and a second sync.

**The last seal** was not synced at first. If a power cut took it, and that very write was also damaged, it passed for torn. It is now synced before the acknowledgement.
`a_lone_voter_does_not_take_damage_to_its_last_write_for_a_tear_after_a_power_cut` failed without that.

**Attack.** The seals were only read. Accepting the loss left the machine's store unable to start, which is [mended](A11-damaged-bookmark.md). A
journal that is cut short, or loses its end with all seals in it, is an old disk. The store's bookmark tells that, [however little is lost](A9-three-old-disks.md#the-last-moment).

The synced seal was only read. The first reproduction still says `gone`.
