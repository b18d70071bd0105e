# When most voters come back with old disks

## The problem

The [boot gate](boot-gate.md) makes up for one old disk. With more, the design says that the cluster may stop, but never gives a
wrong answer. It did give them: an [independent check](independent-check.md) was shown an empty ledger twice before the halt.

There were two nets, and both had holes. A running process knew the highest index that it had seen, which says nothing once the new
log has grown past it. A store knew the newest copy on its disk, which says nothing if no extent was opened in the lost time.
And both raced with the first reader. We wrote five stories of old disks, and each failed at its first seed. In all five, nothing had noticed when the old answer was given.

## What can be known

A cluster must go on with one zone away. So if all disks that know more are in one zone, and that zone is silent, the rest look
exactly like a sound cluster at an earlier time. No protocol can do better than "two zones that know more are enough".

## Options

| | catches | costs |
| --- | --- | --- |
| Ask the stores only for their newest copy, but wait for them | losses that span the opening of an extent, which may be ten minutes | nothing in normal running |
| **Each store notes the catalog's position once a second** | all but the last two seconds | a rename and a sync of the folder, each second on each store |
| No epoch is shown, and no record acknowledged, until stores have noted it | everything | a third sync in series for every record |

We took the second, and did not build the others. An old disk is a backup or a snapshot, and so older than two seconds.
(A disk that lies about syncs is not, so [the third was built later](bugs/A9-three-old-disks.md#the-last-moment).)

- **A position is an index and a timeline**, as in PostgreSQL. A new timeline begins whenever a voter has restarted, and is named
  by the voters' random incarnations. So a late witness is believed however long the new log has grown.
- **The bookmark is a file's name.** A rename cannot be torn, needs no checksum, and works on a full disk.
- **Vouching is no new message.** Every request already named what its sender had seen. A store now starts from its bookmark, and the leader
  only counts which stores have asked for something.
- **Only after two restarts.** One old disk is the gate's business, so an ordinary change of leader waits for nobody.
- **Nothing is proposed meanwhile,** not even a session. Otherwise stores with old disks would move their bookmarks to the doomed
  timeline, and stop the cluster again after the right disks had been put back.
- **A catalog from the first moment knows of no stores,** and would wait for none. That was the very case that the check had met. So the
  voters are also told how many stores their own machines have.
- **What it takes to start a store is answered all the same:** the plan, and before any store has joined, the tool that founds the
  cluster. We first held back everything. Once machines took their roles from the catalog, a new cluster waited for its own stores for ever.
- **All stores are waited for, for three seconds.** Safety does not rest on that. It only widens the net to a single zone that is a little slower than the rest.

## The price

A large cluster used to start with stores missing in two zones, and now waits for one of them. A majority of the stores would not have
been enough: the five machines of the voters are a majority of nine.

The stores' older test, of the newest copy, stays. It needs two witnesses, since a file can stray, but it has no blind two seconds.
[guarantees.md](../docs/guarantees.md#old-disks) lists what remains.
