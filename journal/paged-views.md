# Readers get what changed, in pages

## The problem

The catalog has a run for each table and kept epoch. Two hours at 250 ms are 28,800 epochs, so billing has 86,000 runs, and a job with forty views has 1.2 million.
A study of Weir's limits killed one ledger node at that size, and the voters changed their leader 67 times in 90 s. The node asked for all runs in one query, and the leader encoded
the answer on its only thread, for longer than the others wait for a leader. The node then asked the next leader.

Reading the code showed more that grew with the runs on that thread:

- Every later view listed the id of each run that had not changed. The study's model of billing gave 9 ms and 0.8 MB for each node and epoch.
- Every commit and merge went through all runs of all tables, to find those to retire.
- Freezing the catalog for a snapshot or a backup cloned a pointer for each run. A backup's first piece then had all runs, in one reply.
- A job that had stood still for two hours retired all runs in its first commit.
- `MeasureLog` walked all extents, and `ListNamedEpochs` all runs once for each name.

## The design

- **A table's runs lie in two paged maps,** one for merged runs and one for the others, with 128 entries in a page (`ledger/run_set.rs`). Finding the cover, or the runs to retire, seeks from one merged run to the next.
  A run that ends after the oldest kept epoch is always needed, and has no say in whether another is, so none of those is looked at.
- **An index lists the runs by the version that last changed them.** Each run already stored that version, so the index is worked out when a snapshot is read.
- **A reader is told only of added and changed runs.** It retires runs itself, with the catalog's code. A run that is not needed never is again, so a reader that skips states ends with the catalog's runs.
  A stale run that a reader kept would only take memory, since no readable epoch's cover has it.
- **A first view is the changes since version 0, in pages.** The cursor is a version and an epoch. A run that changes meanwhile moves to a later page, and the last page is a confirmed read like any other.
  Kept epochs and their records are paged too, since records pile up exactly while no ledger node runs. In a node, one call fetches pages while the others wait, and a cancelled call loses none.
- **The request only gained fields.** A leader of 0.3.0 ignores them, and its whole answer is a valid last page. So the reader has one code path, and the fix needs no `weir raise-version`.
- **Queries that must walk say so** (`Query::is_long`), and are answered from a frozen catalog on another thread. That includes the unpaged question of a 0.3.0 reader.
- **From cluster version 3,** runs have pieces of their own in snapshots and backups, and one commit lets about 16,000 runs expire at most. Both change what voters store or compute, so they wait for the version.

## Options

None of these was built.

| option | why not |
| --- | --- |
| Page a first view from a frozen catalog, as the study proposed | The leader keeps state for each reader, a new leader makes every reader start over, and the reader still has to catch up afterwards |
| A log of added and retired runs in the catalog | It is either stored, which is a new format, or lost with each snapshot. It must be cut somewhere, and a reader behind the cut needs a second mechanism |
| Only move the answer to another thread | It ends the elections, but 1.2 million runs take 2.5 s to encode, a caller gives up after 1 to 3 s, and every later view still lists all runs |
| Let a merge move its epochs' runs into an index file | It would shrink the catalog itself, which this change does not. It needs a new file format, and a read of the stores for each `_changes` query |

## Figures

`examples/large_catalog` in `meta`, with 1.62 million extents, which are 35 days of log at 4 million readings a second, and 28,800 kept epochs. Tables are merged every 12 epochs.
Times are the thread's processor time, in one run, on a computer with a load average of about 65. The made-up files compress well, so real answers have more bytes.

| on the leader's thread: median, and longest | 3 tables, 40 writers | 40 tables, 2 writers |
| --- | --- | --- |
| a commit | 0.04 and 0.3 ms | 0.2 and 1.5 ms |
| a claim and a merge | 0.02 and 0.2 ms | 0.1 and 0.6 ms |
| the view after one more epoch | 0.1 ms, 921 bytes | 0.5 ms, 758 bytes |
| a page of a first view | 2.8 and 3.7 ms, 46 pages | 3.9 and 6.5 ms, 608 pages |
| freezing the catalog | 1.7 ms | 5.3 ms |
| the longest commit after two hours of standing still | 8.5 ms | 42 ms |
| **on other threads** | | |
| a first view without pages | 146 ms | 2.45 s |
| a snapshot, whose longest piece has 0.8 MB | 0.5 s | 2.3 s |

`MeasureLog` takes 323 ms with those extents, and used to take that on the leader's thread.

On real processes, a job with 600 views ran on 0.3.0 until it had 2,002 epochs, and one ledger node was killed. The same cluster was then stopped, started with this change at cluster version 2, and a ledger node was killed again.
The load average was 66 and 70, and the new build was only lightly optimised. Each ran once.

| in the 90 s after the kill | new leaders | commits | longest time without a commit |
| --- | --- | --- | --- |
| 0.3.0 | 43 | 5 | 52.7 s |
| this change | 0 | 100 | 1.5 s |
| this change at cluster version 3, with a load average of 38 | 0 | 217 | 0.5 s |

The restarted node gave its first answer after about 20 s, and `57P03` until then. A backup of that cluster took 18 s, caused no election, and passed its check.
The script that first showed the fault then ran on a new cluster with this change. It had one leader for all 2,004 epochs, where 0.3.0 had 18, and no election after the kill.

## Wrong guesses

- A page was first bounded by its files alone. With 1,000 writers one commit fills a page, so a reader whose round trip spans two commits would never have caught up. A page now has at least eight versions.
- The voters were calm in the first run on real processes, but the first queries of both nodes failed. A node had two readers, and that of its queries began to fetch pages only with the first query, which waits 2 s.
  Queries now share the reader of the node's maintenance, which starts with the node. That also halves the pages and the memory.
- The cover looked small, about 30 runs. But a node merges three tables at a time, so with hundreds of tables merges can fall far behind, and then most runs are in the cover. A reader now works out a table's cover only when it needs it.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| merges, expiry and named epochs between two pages | The reader ends with the catalog's runs. `ledger/tests/reading.rs` draws these at random, and also compares the catalog with 0.3.0's full scan, since voters of both releases apply the same commands |
| a new leader, or a cancelled query | The next page is asked of whoever leads (`ledger/tests/simulated/pages.rs`) |
| a rolling upgrade | Either release's reader works with either's leader. A leader of 0.3.0 still answers a first view at once, so it can be deposed as before |
| a backup | Its catalog has pieces of runs from version 3 on, and none can be left out unnoticed |
| a second job | Each job's runs are asked for in its own envelope. One view of all jobs at one moment is not built |
| a table that is dropped | None is yet. A reader takes tables and columns to be only added, so dropping one must tell it |

## What is left

- Freezing still takes one counter for each page of 128 runs, and copies the list of kept epochs. A snapshot's first piece has that list, and the extents of each merged run.
- Retiring goes through the runs that named epochs keep, at each commit. There are at most 1,000 names.
- A merge of a long backlog is one command, whose work follows the number of its inputs.
- The catalog's memory and its snapshots grow with the runs as before.
