# A5: with two zones, all three copies could lie in one

**How it showed.** Records were written while one zone's stores were paused. The cluster became "whole", and lost them with the other zone.

**Cause.** With fewer than three zones, placing, repairing and counting ignored zones.

**Fix.** Only so many copies count in one zone that a whole set lies in as many zones as it can (`Extents::adds_to`). Any other extent
lacks a copy, and is repaired.

**Test.** `catalog/src/extents/tests/survival.rs`: `with_two_zones_an_extent_is_whole_only_in_both`, seen to fail with the fix taken out.

**Cost.** With two zones, the cluster is not whole while one is away, and a slow zone is still written to. While one is away, a file that
loses a copy is brought back to two only.

**Attack.** Only read.
