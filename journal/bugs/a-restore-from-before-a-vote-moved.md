# A restore from before a vote moved, and successors at new addresses

Somebody who had not written [the moving of votes](../moving-votes.md) read it for ways to lose a commit, elect two leaders or stall, and tried five on real processes, with three voters.
None lost a commit or elected two leaders. Three stalled for good.

## A move that is given up came back

Every process passes on the newest membership that it hears of, without a quorum. A restore outranks that membership only once its incarnation has begun, which takes a quorum.
So in between, anybody who still knew of the move could retire a voter that the restore needed. Say the folders were copied before m1's vote moved to m4.

| the operator | who told of the move | what happened |
| --- | --- | --- |
| puts back m1 and m2, and empties `meta/` on the others, as the runbook said | their file `plan` | m1 stopped its voter, and there was no quorum |
| puts back all three, and overlooks m4 | m4's console, when m1 asked around | The same. Once m4 was emptied, as the log advised, it passed the gate in the higher tenure. The catalog then gave the vote back to m1, which the gate shut out for ever |

Now a voter with a restored journal takes a membership only from voters that are not left out of the restore, and its machine takes none until it has heard the catalog.
`weir reincarnate` deletes a plan with moves if the journal beside it was taken out.

We did not have it delete the plans of machines without a voter, since it cannot tell a later one from one of the copy. If `cluster.toml` names no present voter, those plans are the only way to the cluster.
The runbook has the operator delete them.

## An empty machine did not find a successor that had a new address

A membership has the addresses of the last move. A machine with an empty folder took those, and kept them, though `cluster.toml` had the right ones.
So while such a successor led, the machine never got a plan, and ran only its voter. It now prefers its file, as all its processes did.

## Also tried

- A copy from the middle of a handover was reincarnated, and finished the move.
- A vote moved to a new name on a removed voter's host, which then lost its disk. That worked. But the lines that `weir remove` printed made `cluster.toml` invalid, since two machines then have the same ports. It now says to leave them out.

## What is left

A machine with an empty folder still believes whoever answers. If it starts while an overlooked machine runs, and the restore needs its voter, it can bring the move back. Stop all, and put the folders back again. We did not try that.

The three stalls have tests in `cli/tests/operate/votes.rs`, which failed before the fix.
A first draft of one overlooked two voters of three, and failed after the fix too. Those are a quorum, so the restored folders rightly joined them as old disks, and the test then destroyed a majority.
