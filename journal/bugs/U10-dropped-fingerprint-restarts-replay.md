# U10: after a dropped fingerprint, a crash made a new view count twice

**Found by** an independent test of the connectors.

**How it showed.** One upgrade added a view and gave the `--drop 'fingerprint of …'` that the status advised. A worker was killed while the view caught up, and it counted 34,871 of 31,000.

**Cause.** There were two. The drop removed the replay's position with the proof. And it was applied at every recovery for as long as the offset stood still, so on a quiet partition it also excused every later loss.

**Fix.** The drop takes only [the proof](U9-loss-during-a-replay.md). A checkpoint notes the upgrade whose drops are in it, and those are not applied to it again.

**Options for the second.** The catalog could forget the drops at the first checkpoint, but only from cluster version 2 on. The note could be the release's number, but a change of settings raises that too.
So the note is the program and its drops, to which `weir upgrade` adds the release that it found. The same command can then be given again for another loss.

**Cost.** One query in each recovery. No format changes.

**Tests.** `a_replay_keeps_its_place_when_a_fingerprint_is_dropped` in `crates/processing/sqljob/tests/replays.rs`, and `a_dropped_fingerprint_is_dropped_once` in `crates/testing/tests/sources/fingerprints.rs`.
