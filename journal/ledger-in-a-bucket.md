# The ledger's files in the bucket

## The problem

With checkpoints every second, the ledger's rows and merges were 55 of the 135 bytes that a reading sent between zones, which is $1.10 for a billion. Each file went to three stores, and each merge read two fifths of its input from other zones.
Traffic with a bucket crosses no zone. But the bucket then has the only copy of committed output, and a look-up reads a file of every run, at 30 ms or more each.

## Two designs

Both are built, as values of the setting `ledger_files`. These are priced runs of 4 million meters for 75 s (seed 313), behind a bucket that takes 100 ms for a PUT and 30 ms for a GET at the median. Every bill was right.

| bytes a reading between zones | `stores` | `merged` | `all` |
| --- | --- | --- | --- |
| workers' writes to the stores | 27.4 | 35.9 | 13.2 |
| merges and queries | 28.0 | 6.6 | 1.3 |
| everything | 134.6 | 121.4 | 97.2 |
| dollars: requests; bucket | 0.13; 0.09 | 0.17; 0.10 | 0.19; 0.12 |
| **dollars for a billion** | **3.26** | **3.04** | **2.60** |

**`all` is the default.** Each figure is one run, one after another, on 32 cores at a load of over 100, so none of the runs counts, and their lags say nothing. The load also made writes late, and those went to the stores: that, and writes under 125 kB, are the 13.2 bytes.
We did not find out why workers wrote more with `merged` than with `stores`. Each price has $0.30 for dictionaries, which so short a run overstates.
Three runs at the same moment, with a million meters and ten look-ups a second, gave $6.59, $4.39 and $3.48, because queries too read from other zones. Their lag at p99 was 1.83, 1.72 and 1.75 s.

## What keeps it safe

| danger | guard | planted bug |
| --- | --- | --- |
| The bucket's name leads a merging node to another server | a ledger node of another machine reads the end of each object, and the catalog installs no merge without that | `merger-checks-itself`, `merge-is-not-read-back` |
| The settings name another bucket in the middle of a merge | new settings void what was read back | `merge-ignores-settings` |
| A copy of the bucket lacks the ledger | `weir set s3` looks for every object. Meanwhile the catalog takes no new one, and rows go to the stores | `ledger-objects-are-not-listed` |
| The bucket cuts an object at the end of a block, so that every checksum still holds | the command that names an object stores its length, which a backup, the scrub and `weir set s3` demand. It costs no further command, and covers the job's state too | `backup-takes-cut-objects` |
| An image of all disks, or its original, sweeps what the other needs | an object stays for a day of running time after it has died | `ledger-objects-get-no-grace` |
| The cache's disk rots, or loses power | every block is checked as it is read, and a bad one is a miss | `cache-skips-checksum` |
| The cache takes the stores' room | it leaves a quarter of the disk free, and looks each second | `cache-keeps-its-room` |

An object is an extent, so runs, names, cursors, checkpoints and backups count their references to it as before. It lives while any part of it is needed.

**The day of grace costs one bit for each object.** Five workers leave 430,000 dead objects a day, which is too many to keep as extents. One range of ids for each hour would be smaller, but one old run that dies would then keep everything younger for another day.
An object is marked when it is named, and not when the ledger takes it, since an image may have caught it during its upload.
The grace costs $0.03 for a billion readings in rent, and about as much for the sweeps' listings. A sweep that has nothing to delete now also claims its objects, or the catalog would list a day of them.

## The cache

It keeps chunks of 256 KiB, each a file that is never synced. Whole objects would make a cold look-up fetch 16 MB for each run. Sparse files would need a disk that can do more than append.
What a query has read stays until it is dead or in the way. What only a merge has read goes after a minute.

A cache alone would leave each look-up waiting for the newest epoch's files. So a node fetches the new files of the tables that it was asked for in the last ten minutes. It hears of a merge's objects while they are read back, before any query can need them.
Fetching everything on every node would have cost about $0.03 for a billion readings, also where nobody looks. Fetching at the pre-commit would gain little, since the commit follows within milliseconds. Neither was built.

Two clusters at rest, side by side, were asked with `psql`. The first query after a restart with no cache is *cold*. The others are medians, of 100 look-ups or 7 scans. Each range is of three rounds.

| milliseconds | `all` | `stores` |
| --- | --- | --- |
| 2 million meters: a cold look-up; a cold sum of all bills | 169 to 221; 465 to 542 | 20 to 34; 136 to 189 |
| the same, warm | 7.4 to 8.8; 145 to 166 | 5.3 to 6.4; 120 to 146 |
| 1.5 million meters, warm | 3.8 to 4.1; 35 to 36 | 8.6 to 8.7; 73 to 75 |
| a million meters under load: a look-up at the median; at p99 | 38; 176 | 32; 110 |

Warm times differ both ways, probably because the two tables were left with different runs. Under load, a look-up that follows a commit closely waits for the fetch.
With the bucket's server paused, warm look-ups took 5 ms, and a cold one failed with `57P03` after 20 s.

## Merges without a bucket

A node leaves a merge of over 256,000 rows to the zone whose stores have most of its files, for two of its looks for work. With 1.5 million meters and 1 s checkpoints, merges sent 23.0 bytes a reading between zones, where a build without this sent 26.2 at the same moment. That is one pair, and the builds differed in other ways too.
Giving one zone a copy of every file would make all reads local, but would put a third of the ledger and all merges there. [The zones now take turns at that](small-change.md).

## Wrong guesses

- We expected about 12 GETs a second from merges, and counted 47. The writers' objects were fetched ahead, but the older runs are read about 200 kB at a time. Reading ahead should save most of those $0.05.
- Reads of moved log give up while the bucket fails, so that consumers free their places. A query that did so would have failed as if a file were damaged. It now waits, within its own timeout, and only a merge gives up.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| names that are dropped or used again | An object's id is never used again. The cache's files also carry the cluster and the incarnation, and any others are deleted at the start |
| backups, restores and copies | They take every live object, whole. A copy of the folders deletes none that it has inherited. A backup fails while an object of the ledger is lost, and keeps its last point |
| expiry and merges, under names and cursors | As on the stores. The story `meeting` runs them with the ledger in the bucket |
| rescales and upgrades | Below cluster version 3 the setting stays at `stores`. A change of it restarts the job, and files move only as they are merged |
| a bucket that is slow or away, and a full disk | New files go to the stores, and are merged there among themselves. Queries need what their node has cached. With no room, reads pass the cache by |
| a second job, and few rights | The setting and the cache belong to the cluster. Rights are checked before any file is read |
| a crash at each step, and a command given twice | An object that no run has taken dies with its writer's session. Asking or answering a read-back twice changes nothing |

## What is left

- An object of state that was named below cluster version 3 has no length in the catalog. So a backup reads how much of it is needed from the manifests of the latest checkpoint and the savepoints. Having the coordinator store those lengths would have left out every cluster at version 2. The scrub, which could not mend such an object, does not notice the cut.
- The log reads back its own objects through other commands, and the engine through the coordinator. One mechanism could serve all three.
- A job's program that was built with 0.3.0 cannot read objects of the ledger. It needs one only if it takes over from a job in SQL whose list of views lies in the bucket.
