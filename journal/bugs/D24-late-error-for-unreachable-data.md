# D24: a statement that could not reach its data failed after 27 s, and not 20

**How it showed.** P20 broke in `promises/check run firewalls --seed 12` on `d977899`, at a load average of 155 to 310 on 32 cores. While one machine lost its large packets, three statements there got `57P03` after 26 or 27 s.

**Cause.** Only read: `READ_PATIENCE` in `sql/src/source/mod.rs` runs for each read, and not for the statement. One statement had begun 5.6 s before the fault. The logs do not say how the other two spent their first 7 s.

**Fix.** Not yet tried. A statement's waits could be added up, but a long, sound scan must not fail for that.

**Test.** None yet.
