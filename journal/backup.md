# Backups: the catalog is the point in time

## The problem

A backup was a copy of every machine's folder, made while all were stopped, and it could only go back onto as many machines. A pilot on one machine could not take its log or its ledger to five.
And a copy that was started without `weir reincarnate` gave out offsets again.

## The design

The catalog already is one consistent point of the log, the state, the ledger, the sequence numbers and the groups, and confirmed bytes never change. So a backup is a copy of the catalog, and the blocks of each extent that it names.
The crate `backup` decodes no log, state or Parquet, and so does not change when those do.

A *pass* lists its place, has the catalog spare all extents, copies the catalog, narrows what is spared to what exists, copies the lacking pieces, writes the point, and deletes.

### Keeping what has yet to be copied

Only the last was built.

| option | why not, or why |
| --- | --- |
| Copy the catalog, then reference what it names, and start over if something is gone | Each checkpoint frees extents, so with a large catalog it would never succeed |
| One command references every extent | Its work and its room grow with the cluster, every 10 s |
| Delete nothing while a backup runs | A first backup of hours would keep every state file and ledger run written meanwhile |
| **A range of ids. Whatever dies inside it is kept** | The command is a few bytes. The pass copies in order of id and raises the lower end every 5 s, so the oldest log goes first. The end of the session frees the rest |

### The place

Files never change, and their names say what they have (`piece-EXTENT-FIRST-END`). So a listing is the index, a pass that was interrupted loses nothing, and a deleted file is copied again.
Pieces are the stores' own blocks, whose checksums cover the extent and the position.

The catalog admits one backup at a time, but that is only courtesy: a paused one is taken for dead, and may wake beside its successor. The place is safe without it. A pass deletes only after its own point is durable,
only older points, and only pieces that it listed *before* it copied a catalog that lacks their extent. No command revives an extent, so no later point can need those. A bucket needs no conditional writes.

We keep one point. Two would give a restore ten more seconds before its pieces go, which helps no large one. Older moments are a second place.

### The restore

| option | why not, or why |
| --- | --- |
| Found an empty cluster, and write the data through it | Ids of extents are inside index pages, manifests and checksums, so they must be kept. That needs a mode in which stores serve and nothing else does |
| One copy of each extent, and let repair make the others | The cluster would serve with one copy, for hours at 100 MiB/s a store |
| **Each machine works out the new catalog, and writes its own copies before it starts** | No protocol, all disks at once, and the cluster starts whole |

Machines that were given different points or descriptions would have different catalogs at one Raft index. So the restore begins a timeline that is a hash of the outcome, and writes it into each store's bookmark. The checks for old disks do the rest.

### Final backups

We first meant to close only the log. That is not enough: the job goes on committing empty epochs, and a reader that has seen epoch 812 would miss the new cluster's 801 to 812. Commits of offsets and the operator's changes would be left behind too.
So a *closed* catalog applies only a short list of commands, for repair and for readers, and the client sends the others again each second. A new command is held back unless somebody lists it.
No broker changed: to a producer it looks like a lost quorum, so it retries into the new cluster, where its sequence numbers are.

At most one cluster may go on without a jump. The old one and the new ones share nothing but the place, so the closing names one place, and whoever goes on writes a claim there and then looks for another's.
A second restore jumps, where a refusal would stand in the way of a recovery. The claim comes after the copying, so a restore that fails does not use it up.

### A rehearsal must not harm the original

A restored job takes over its bucket and sweeps what is newer, which is all of a living original's state. Asking whether the original answers proves nothing behind a firewall. So the operator must say `--take-over`, or name another bucket.
For the same reason a local restore takes the original's ports only if that cannot return, and never its internal ones.

### Copies of folders

With the closing at hand, the known issue took one more reason to be closed: no voter has the folder on record. It is decided in the catalog, and not by each machine, because one old disk must still catch up unasked.
A folder's birth time does not notice `rsync` or `cp` into the same folder. So each start also writes a file that holds its own birth time. Snapshots of whole disks remain invisible.

## Numbers

One virtual machine with 32 cores, at a load average of 80 to 100 from other work. The stores, the place and `dd` share one disk. Three machines, and 1,490 MB of imported history.

| | seconds | MB/s |
| --- | --- | --- |
| the roofline: four `dd` of zeros, direct and synced, 1,678 MB | 1.34; 1.24; 1.23 | 1,250 to 1,370 |
| a first backup, with a program of 177 MB | 2.36; 2.49; 2.83 | 590 to 710 |
| the extents alone | 1.78 | 840 |
| nothing new | 0.05 | |
| `--check`, of 1,667 MB | 0.78 | 2,150 |
| a restore of three copies, until the cluster serves | 2.64 | 1,690 written |

The extents go at about two thirds of what `dd` writes, and `dd` reads nothing. They take 1.25 CPU-seconds a gigabyte in `weir backup`, two thirds of it in the kernel. The program is fetched and hashed before them, once.
Nothing was tuned: eight files at a time, of up to 16 MiB. Passing blocks on without taking their checksums off and putting them back could save at most the third that is user time.

`scripts/restore-drill`, for 180 s, from five machines to three. Each ran once, and every bill was right. The stored formats changed between them. Kelvane's 4 million meters were not run, for lack of disk.

| meters | worst lag, s | longest pass, s | copied, MB | kept, MB | CPU of the backup, s | restore, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000,000 | 10.5 | 1.9 | 2,011 | 1,472 | 3.9 | 5.0 |
| 1,300,000 | 10.4 | 0.8 | 1,961 | 1,260 | 3.6 | 5.2 |
| 1,700,000 | 11.5 | 1.7 | 1,483 | 1,301 | 3.8 | 5.8 |

## What went wrong

- Found by reading: a closed cluster's catalog still counts on. One of its processes that reached a restored voter would have passed for proof of lost changes, and halted the new cluster. A restore now raises the incarnation in positions even when nothing jumps.
- Seed 5 of `--story backups` failed the story's demand that the place keep no piece which its point does not need. The demand was wrong: a pass must keep the pieces of an extent that is still alive, since its writer holds it and may name it again.
  The story now demands that any other piece is of an extent that was alive as the pass began.
- The first drill passed without its reader ever having seen a lost epoch, since passes and checkpoints both come every 10 s. It now waits for one before it destroys the cluster.

## What is left

- Each pass writes the whole catalog, and a folder has all its files side by side: a few for each pass, for as long as the log keeps them.
- Nothing limits a backup's speed, so the first one competes with the job for the stores.
- Nothing reads the backup but `--check` and a restore. A restore that is interrupted starts over.
- The catalog does not know an object's length. One that the job's bucket has cut short at a block's end is copied so.
- A program is deleted by its digest. If a job is upgraded and taken back while a backup that was taken for dead is deleting, the place lacks the program until the next pass.
- PostgreSQL is not taken back to a backup's epoch. Only a final backup is of use to such a job, unless the database is recovered to that very epoch.

## The drill at full load

On `35e05943`, once, `scripts/restore-drill` passed at 400,000 readings a second. The backup was at most 10.4 s behind, the restore took 3.6 s, and every bill was right.

## Speed, and a drill

On one busy computer, whose one disk also served the cluster, a backup copied 840 MB/s with about one core. `dd` wrote 1,300 MB/s there. Nothing slows a backup down for the job's sake.

`scripts/restore-drill` follows a cluster under load for three minutes, destroys it, restores it on fewer machines, and checks every bill and what two readers saw.
With `--meters 1700000`, which is 170,000 readings a second, the backup was never more than 11.5 s behind, and the restored cluster served after 5.8 s.
