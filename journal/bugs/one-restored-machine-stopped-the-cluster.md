# Restoring one machine stopped a running cluster

**Found by** reading, and shown by the promise check's `wrong-restores`, seed 8001. An operator who has lost one disk may well run `weir restore` on that machine. When it started, the whole cluster stopped, and said that its metadata had gone backwards.
Emptying the machine did not help, since the stop is committed.

The same scenario gave two of five machines a later backup than the rest, started all, and then restored those two again as the manual says. Nothing was served in the 100 s that we waited. The other voters had learnt how far the two had got, and took them for old disks.

**Cause.** A restore writes a position on a timeline of its own. Voters that did not have this timeline took it for proof that they had lost changes.

**Fix.** Nobody is told of anything on that timeline, because the first leader begins another. So it proves no loss. Its number now ends in 24 zero bits, and voters that lack it turn its bearer away, as they do one of a former incarnation.
After a restore, one ordinary timeline in 17 million looks the same. A machine that knows of a loss on just that one would be turned away, and not stop the cluster.

**Tests.** `wrong-restores` passes with both steps as they failed, and a unit test of the catalog covers the positions.
