# E2: the recipe for a new address took the quorum away

**How it showed.** Of three voters one moved, and the others were restarted "one at a time, each once the epoch has grown again". It never grew.
After any move, the other machines' consoles said that the machine was down.

**Cause.** A machine reads addresses only when it starts, and one of three voters needs both others to start.

**Tried.** Only the recipe in `docs/deploying.md` is corrected: of three voters both others restart together, and then all other machines, by hand.
`weir restart` stalled in one try, probably on a machine that could not find the moved leader.
Taking up addresses while running was considered and not built. Every process has the voters' addresses from its start, so a moved voter
that was followed by the voters alone could lead where no client finds it.

**Test.** None. The reproduction follows the old recipe, and still shows the bug.

**Cost.** None.

**Left.** Moving one of three voters is a short outage, and a moved machine is shown as down by each other one until that restarts.
