# Moving copies back to an emptied store

## The problem

After six faults on [45 machines](real-machines.md), 32 stores held 19 GB each, three 5 to 6 GB, and ten about 1 GB. Repair empties
a store that is away, and only new extents went to it afterwards. So each loss found less room than the one before.

## The design

**A move is a repair that nobody needs.** The emptier store, the *taker*, claims some extents of one *giver*. It fetches,
verifies and syncs a fourth copy with the code of repair. `FinishRepair` then swaps the two copies in one command, and the giver
deletes its file as it does any that is no longer listed. There is one new command and one new query
(`crates/catalog/src/extents/balance.rs`).

- **Repair goes first.** Nothing is claimed while a repair is queued or a store is away, and a fetch under way stops at its next
  megabyte. Any trouble with any copy of an extent calls its move off. Otherwise the slow fourth copy would count as the repair.
- **When.** A store starts when it lacks a quarter of its share and at least 1 GiB. It stops when it lacks a sixteenth, or 256 MiB.
  A share is the mean of all stores, or of the store's own zone if that is more.
- **From whom.** The fullest store that has something to fit, down to about its own share. We first meant to ask that the giver be well
  *over* its share. But one empty store among 125 leaves the others under 1% over.
- **Open extents.** The claim seals what it takes, as that of a repair does, and the writer keeps its hold. A writer that was still using
  the extent must repeat a write in a new one. So an open extent is taken only when the search finds no sealed one that fits.
- **It ends**, since no move leaves the giver with less than the taker.
- **How fast.** A taker fetches at most 10 MiB/s, a fifteenth of what our virtual machines carried, and rests a second after each
  claim. A giver has one taker at a time, which reads from it. By arithmetic, the ten stores above would fill in about 25 minutes.
- **What the leader pays.** Each store asks about every 30 s, so four queries a second at 125 stores. A question costs a few passes over the
  stores, and for a store that is short, at most two looks at 1,024 copies. We kept it out of the news that stores watch, which is
  worked out far more often.
- **Readers** already went on to the next copy, and asked the catalog when all had failed. But they kept the old location, and would have
  tried the missing copy first for ever. Now one miss makes them forget it.

## What we measured

One run of real processes on one busy computer: five machines, 45,000 meters with 30 days of history, under `weir load`. One machine was
killed, its store wiped, and started 35 s later. Sizes are by `du`, in MiB.

| seconds after its return | the other four | the wiped store |
| --- | --- | --- |
| 0 | 1,520 to 1,704 | 1 |
| 31 | 1,534 to 1,632 | 85 |
| 91 | 1,431 to 1,495 | 620 |
| 152 | 1,330 to 1,388 | 1,087 |
| 183 | 1,338 to 1,399 | 1,093 |

So it filled at 9 MiB/s and then stopped. No copy was missing at any look, each 10 s had its epoch, and `weir verify` passed. We did not
record lag, and **it has not run on many machines**.

In the catalog alone, with 100,000 extents on 125 stores of which 25 were empty, 56,693 moves left each with 2,254 to 2,454 copies. None
moved twice. The stories crash a process or cut the power at eight steps of a move. In the whole-system simulation, with
the 1 GiB drawn tiny, copies moved in 860 of 2,000 new seeds, and a move was called off in 284. All passed
(`weir-simulation run --from 3000000 --seeds 2000`).

## What testing found

- At first a giver could give half of the difference in one claim. It fell well under its own share, and filled up again: 45 moves
  where 36 would do.
- With two zones, we first refused any move into a zone that had a copy. A store then stuck at 79% of its share.
- One story stopped at 32 copies of 36. Its writer still held every extent, and only 35 of the 60 were sealed. We blamed the
  story, and had it crash every store first, which seals them. **That was wrong**, and a review rejected it. Only sealed extents could move,
  rolling seals nothing, and a worker holds a run of its archive for the run's whole life. So those bytes counted towards shares but could
  not move, and a real refill could stall in the same way. Now the claim seals them, and the story is as it first was, with its seeds and
  its limit of 15/16. The catalog's test that open extents stay put gave way to two that say which are sealed, and when.
- The other cure, which we did not build, was for an appender to seal each extent that it leaves. That costs the voters a command for each,
  whether or not anything ever moves, and it must wait until all that was staged is confirmed. Sealing in the claim adds no command until
  a move meets a writer. But the catalog cannot tell an extent that was left from one in use. We have not measured the delay to such a writer.
- Nothing checked that the store's chaos story moved anything. It now must. Copies move in 37 of its 60 seeds, and a move seals an extent in 36.
- The new random draws shifted every seed, and seed 15 of `half_connected` then met the slow broker of [scale.md](scale.md). Nothing moves in
  that test, and without this change its seed 1201 failed in the same way. It passes, unchanged, with the cure for that broker.
- The shift also made `busy_collector` miss its planted bug in its 50 seeds. It caught it in 32 of 400 seeds without the new task and 26
  with it, so it had passed by luck. It still runs as it was. The bug is now planted in a second run with ten times the writes, which
  catches it in 269 of 400.

## Not done

- **Draining a machine.** It came later, and [as a kind of repair](changing-shape.md), not of move.
- Shares are equal whatever the disks. A store only stops taking when three quarters of its disk are used.
- A store that is too full is not relieved unless another is short. One extent that cannot be repaired stops all moves.
- A move may take the copy on its writer's own machine, whose reads then cross the network.
