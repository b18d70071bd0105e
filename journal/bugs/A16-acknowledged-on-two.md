# A16: a record was acknowledged on two machines of five

**How it showed.** With three of five stores paused, records were acknowledged, and were lost with the other two disks.

**Cause.** `Layout::fewest_copies` was two at every size.

**Fix.** With stores in four or more zones it is three. Losing one zone leaves that many.

**Test.** `catalog/src/extents/tests/survival.rs`: `with_four_zones_nothing_is_written_on_two_stores`, seen to fail with the fix taken out.
The simulator's check of copies now demands three of such clusters throughout the storm.

**Cost.** Such a cluster writes nothing while fewer than three zones have a store that is up and has room. Before, two sufficed.

**Left.** Three zones still write on two while one is away, since they would otherwise not survive its loss.
