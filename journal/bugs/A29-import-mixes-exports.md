# A29: an import took a file of another export

**How it showed.** The bills' file of an older export lay in a newer one's folder, with the same length. The import succeeded, and a bill lacked three readings for good.

**Cause.** `savepoint.json` knew a file only by its length, and had no checksum itself.

**Fix.** It has a digest of the lengths and checksums of each file's chunks, and a checksum of all that it says (`weir/src/export.rs`). Both are
checked before anything is published.

**Test.** `a_savepoint_can_be_looked_into_and_starts_another_cluster` in `cli/tests/operate/upgrade.rs` now also swaps a file and edits an offset. It failed
without the fix. Both first reproductions are now refused.

**Cost.** The export's format is 5, and older exports are refused untouched. `savepoint.json` can no longer be edited.

**Attack.** A file was emptied, removed, zeroed, and swapped with another state's. Each import was refused, and the sound export could then be imported.
After the swap the error blames the job's build, since entries are decoded before the digest is checked.
