# Look-ups by key

## The problem

A utility's platform team put a portal in front of the ledger. One bill cost 3 to 4 ms of CPU, which was over 100 times what PostgreSQL took, and a node refused its 201st client.
Each query went to a backend, was parsed and planned there, and decoded a file of 16,000 rows from each run. Even `SELECT $1 + 1` took 0.7 ms, so no tuning of that path could do.

## The design

1. **The node finds a look-up's parts, and a backend says what they mean.** The node already tokenizes each statement, and a small grammar now picks out columns, conditions and order. The first query of each *template* is described by a backend,
   which gives the table that the name stands for, the parameters' types and the result's columns. So `search_path`, aliases and types have one home. The plan is kept until the tables, views or topics change.
   Each run resolves the table with `Contents::resolve`, asks `View::admit`, and is written by the general path's `RowEncoder`. Any doubt gives `None`, and the general path answers or says what is wrong.
2. **Files are kept decoded,** by their place, since they never change. A search goes from the newest file to the oldest, and skips a file whose only possible row it has already. So a bill touches few files, though each epoch rewrites it.
   Numbers are kept as distances from their column's least, in as few bytes as those need, and the first column once for each key. A miss is decoded by the general path's `Decoder`, on at most two other threads.
3. **Waiting statements share one read of the catalog** (`source/sharing.rs`). Nobody takes the answer to a read that began before its own statement, so no reader goes back.

## What it gains

`scripts/measure-lookups`: 50,000 bills and 9.6 million intervals, three machines on one computer, 1 s checkpoints, and 5,000 readings a second meanwhile. pgbench with prepared statements, and no TLS.
Weir's CPU is that of all ledger nodes and voters, with what they do for billing. PostgreSQL 15 had all data in memory, and no writes.
Each figure is of one run of 4 to 6 s, on 32 cores with a load of 60 to 220. The two systems ran one after the other, so read a line as a ratio.

| queries for a CPU-second | clients | Weir | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| a bill, before | 16 | 217 | 33,800 | 0.006 |
| a bill, first version | 16 | 8,000 | 36,300 | 0.22 |
| a bill, three runs | 16 | 17,300, 19,200, 18,300 | 41,500, 40,800, 39,500 | 0.42, 0.47, 0.46 |
| a bill | 150 | 17,700 | 24,300 | 0.73 |
| a bill | 1 | 3,300 | 42,200 | 0.08 |
| a bill, as plain text | 16 | 11,400 | 16,600 | 0.69 |
| a meter's day, before | 16 | 255 | 3,800 | 0.07 |
| a meter's day, first version | 16 | 5,600 | 4,900 | 1.1 |
| a meter's day, three runs | 16 | 10,500, 13,600, 12,500 | 4,100, 4,100, 3,900 | 2.6, 3.3, 3.2 |

The aims were a half and twice. A bill misses the first at 16 clients, unless the CPU that those processes use anyway is taken off, which gives 0.50 to 0.52.
PostgreSQL used several cores, so it answered five to seven times as many bills a second.

5,000 clients on one node asked for 547,000 bills in a minute, with no failure, at about 18,000 for a CPU-second. The node took 270 MB and had one backend, and billing was on time at each of 12 looks.
Of 100,000 random look-ups, 84,650 took the short path, and all equalled the general path's.

The three parts were built together, so only this is known of each by itself:

- One client shares no read of the catalog, and a bill then costs 300 µs in place of 58. Without sharing, every bill would.
- **The first version spent 45% of the node's time in `memmove`.** The guess had been system calls and the voters. But the future of `wait_for` was 38 kB, which made that of every statement 80 kB, and each `async fn` on the way copied it twice.
  Boxing the rare branches, and setting timers only for work that waits, took a bill from 122 to 49 µs in the node. Copying is still a tenth, the kernel a fifth, and nothing else is over 5%.

## Options that were not built

- **A lease on the newest epoch** would make one client as cheap as many. But then a clock would decide whether a reader can go back.
- **Caching merged rows for each epoch** would be simpler to search. But each epoch empties such a cache, and filling it again reads every run of a table.
- **Recognising look-ups in DataFusion's plan** would cover more spellings. But constants are folded into a plan, so each plain-text query would still need a backend.

## Where it meets other features

| it meets | what happens | shown by |
| --- | --- | --- |
| a name that is dropped or used again | A plan holds only while the tables, views and topics are equal. A session with temporary tables takes the general path | `sql/lookups.rs`, where an upgrade swaps two views and drops a third |
| an added column | A cached file is named with its table's width too | the same file |
| a backup, a restore, a copy | Extents' ids are never used again. `wait_for` refuses an offset in `log_gaps`, which `epoch_offsets` alone would call covered | the same file |
| merges, expiry, names, transactions | A look-up reads the runs of its snapshot, as a scan does | the ledger's model in the simulator, also with a cache that is too small |
| a rolling upgrade | No format or message changes | |
| a bucket that is slow or away | A miss waits 20 s, and fails with `57P03`. It notes the table for warming. It writes nothing to disk | not tested |
| a user with few rights, or one that is removed | Rights are asked on each run, and while `wait_for` waits | `doors/postgres.rs` |
| a second job | Its tables take the general path, as does a name that its schema could hide. `wait_for` knows only the first job | `operate/added_jobs.rs`, for the first part |
| a crash | It keeps nothing that must last | |

## What is left

- A node answers look-ups on one thread, which it shares with its maintenance.
- A table whose rows in demand are far more than 512 MiB misses often. That was not measured.
- A view's key has more than two stored columns, so a range does not narrow its files.
