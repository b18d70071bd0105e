# A38: formatting voters that had lost their disks lost records

**How it showed.** On real processes: m1, m2 and m3 of five acknowledged ten records. m1 and m2 lost their disks and were formatted, and
started with m4 and m5 while m3 was down. They served an empty log, and stopped for good when m3 came back.
One formatted voter alone is harmless: it is an old disk, which the boot gate makes up for.

**Cause.** A formatted voter reports an empty log as its true one, where one with an empty folder reports nothing.

**Fix.** A formatted voter says and writes nothing until all the others have told their status. If any has begun a term,
it deletes its journal and starts as an empty one (`meta/src/server/founding.rs`). Asking in `weir format` was tried first, and cannot tell
while the others are down.

**Test.** `meta/tests/stories.rs`: `voters_that_are_formatted_after_losing_their_disks_outvote_nobody`, seen to fail with the fix taken out.

**Cost.** A new cluster does not start until all of its voters answer. The voters' logs say whom they wait for. A voter that is slow to hear the others may restart once.

**Attack.** Only read. A founding journal is still the same bytes every time with seals and reaches in it, and the test passes with both changes.

**Second attack.** At first a formatted voter asked only as many others as the gate needs. So four of five that were formatted again served an empty cluster while the fifth was down.
This file said that no fix is possible, since a new cluster must start with one machine late. But nothing promises that: commits must *resume*, in a cluster that was whole. And one of three voters never did. Now it asks all.
`four_voters_that_are_formatted_again_wait_for_the_fifth` failed before. `a_founding_ends_well_whenever_its_voters_crash` guards the cost.
