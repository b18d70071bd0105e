# A23: an upgrade lost a broadcast table without `--drop`

**How it showed.** The new program read a topic with the name of the old one's broadcast table. The upgrade was accepted, and the table was gone.

**Cause.** `engine/src/layout.rs` compared states, sources, tables and sinks as one set of names.

**Fix.** Each kind is compared by itself. A checkpoint lets go of what the new layout lacks, and no longer of whatever has a dropped name.

**Test.** `a_source_does_not_stand_in_for_a_state_of_its_name_nor_a_state_for_a_source` in `testing/tests/upgrades/refusals.rs`. It failed before. The first reproduction passes.

**Cost.** None.

**Attack.** Only read. Whatever `let_go` leaves out, `admit` has just compared by the same kinds.
