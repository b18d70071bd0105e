# Moving a vote

**The problem.** The voters were the machines that a cluster was founded with. One could be replaced only by a machine with its name, so a cluster could never leave its first hosts.

**The design.** The number of slots stays fixed, and a slot passes to another machine. Raft sees a restart, and has no joint consensus to get wrong beside the [boot gate](boot-gate.md).

1. `weir remove` commits a new *membership*, in which the slot has a successor and a higher *tenure*.
2. The old voter syncs a note of that, and from then on only serves its journal.
3. The successor starts from that journal, passes the gate, and has the old machine removed once it has caught up.

The tenure is the high bits of the gate's count of starts. So every start of the old machine is older than any of the new one, and the gate's own rule shuts it out, with whichever disk it returns.
A lost machine hands over nothing, and its successor is the one empty disk that the gate allows for.

A quorum may need the successor, so finding it cannot need a quorum. Every answer of a voter carries the membership if the asker's is older, and any machine tells a command where the voters are.

| also considered | why not |
| --- | --- |
| Raft's change of members, one at a time | Quorums of four or six, and the gate's argument would have to hold across two sets of voters |
| The successor always starts empty | A move would use up the one disk that may be lost. With three voters, the model stalls when another disk is wiped meanwhile |
| Move in `weir drain` | A drain can be undone, and today works on a cluster that has no spare machine |
| Turn the old machine away by its address | A voter with an old disk has the old addresses too |
| Give up the journal after a timeout | Safety would rest on a clock. The operator says so, by removing the machine again while it is down |

## The model

A vote may move in any state. A machine that was taken for lost runs on, and may come back with its intact, its first or an empty disk. Any message may reach either machine.

| voters | beside the move | states | fails |
| --- | --- | --- | --- |
| 3 | an election, a start from any disk, a comeback | 4,988,319 | no |
| 3 | an election, two entries, a start from any earlier copy of a disk | 15,037,888 | no |
| 3 | an election, a delayed message | 361,952 | no |
| 5 | an election | 10,969,478 | no |
| 5 | a start from any disk | 2,806,606 | no |
| 5 | after it, a start from any disk and a comeback | 162,292 | no |
| 3 | without the tenure | | a commit is lost |
| 3 | without the journal | | no leader can be elected |
| 3 | the old voter goes on after the handover | | yes |

The model has one move. The search without the tenure first ran out of memory, since two machines of one slot outbid each other for ever, and now has a bound on their counts.

## What went wrong

- Removing a successor that was itself lost was always refused: the command raised the membership's version before it compared that with the sender's. A unit test showed it.

## What is left

- The number of voters never changes, and a lone voter cannot move.
- `weir reincarnate` on journals of which some are from before a move and some from after it has no test. [An attack](bugs/a-restore-from-before-a-vote-moved.md) found stalls near that.
