# A38: formatting voters that had lost their disks lost records

**How it showed.** On real processes: m1, m2 and m3 of five acknowledged ten records. m1 and m2 lost their disks and were formatted, and
started with m4 and m5 while m3 was down. They served an empty log, and stopped for good when m3 came back.
One formatted voter alone is harmless: it is an old disk, which the boot gate makes up for.

**Cause.** A formatted voter reports an empty log as its true one, where one with an empty folder reports nothing.

**Fix.** A formatted voter says and writes nothing until as many others as the gate needs have told their status. If any has begun a term,
it deletes its journal and starts as an empty one (`meta/src/server/founding.rs`). Asking in `weir format` was tried first, and cannot tell
while the others are down.

**Test.** `meta/tests/stories.rs`: `voters_that_are_formatted_after_losing_their_disks_outvote_nobody`, seen to fail with the fix taken out.

**Cost.** One more exchange when a cluster is founded, and one restart of a voter that comes late to it.

**Left.** If all voters but one have lost their disks and are formatted, and that one is down, they are a new cluster as far as any voter can tell.
The stores' bookmarks then stop it before it gives an answer, so nothing is lost in silence. If the stores are gone too, it is bit for bit a new cluster with one machine late, and starts as one.
`four_voters_that_are_formatted_again_wait_for_the_fifth` is expected to fail.

**Attack.** Only read. A founding journal is still the same bytes every time with seals and reaches in it, and the test passes with both changes.

**Second attack.** This file said that no fix is possible, since a new cluster must start with one machine late. Nothing promises that, and one of three voters does not: on real processes, two that were formatted
again waited for the third, and its files stayed as they were. To have five wait for all in `check_founding` would close it. That has not been tried.
