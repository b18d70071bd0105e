# Two faults in the check of an upgrade

**Found by** independent tests of the fixes of [U3](U3-returning-source-skips-compacted.md) and [U12](U12-view-of-a-new-source.md).

## A source that was catching up blocked other upgrades

**How it showed.** A new source read the backlog of a topic whose oldest records had expired. Meanwhile every upgrade was refused, even the same file, since a view "needs all records".

**Cause.** The check asked for offset 0 whenever a source was behind. So it also refused while a replay was under way, once the records that it had passed were gone.

**Fix.** An upgrade that adds no part needs only what the checkpoint has yet to read again (`Manifest::replays`). Skipping the check would have let it lose a `--drop` that the replay still needs.

## `--check` made a deleted topic again

**Cause.** It asked a returning source where it begins with `Partitions::start`, which creates and holds the topic.

**Fix.** Checks ask `Partitions::would_start`. The upgrade's own command holds the topic, as before.

**Cost.** None. No format changes.

**Tests.** The last two in `crates/processing/sqljob/tests/replays.rs`.
