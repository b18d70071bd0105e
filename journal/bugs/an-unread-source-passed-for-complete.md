# An export passed for complete, though a source was never read

**Found by** an independent test of upgrades and moves, on the code after `2c403a07`.

**How it showed.** A job had moved to a second cluster by a savepoint, and did not get to its first checkpoint there. Producers sent 20 records. `weir savepoint take --latest` and `export --complete` both succeeded, and the import into a third cluster asked for nothing. The 20 records were left behind.

**Cause.** An import notes no offsets for a new input. The export compared only the sources that have offsets with their ends, and the import asked only about those.

**Fix.** The export goes through all sources of the savepoint's program. One without offsets is compared from where the job would begin to read it. The import refuses a shortfall of such a source unless it is the very same input, which it reads from the beginning anyway. It still needs no `--new-input` for it, since nothing of it can count twice.

We considered having the import note the starts of a new input. That changes what a first checkpoint means, and would not help savepoints that exist already.

**Cost.** None.

**Test.** `a_savepoint_that_has_read_nothing_of_its_input_is_not_exported_as_complete` in `cli/tests/operate/manual.rs`.
