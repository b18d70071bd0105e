# Import: a tool writes the checkpoint of epoch 0

## The problem

A utility arrives with up to 150 GB of history, and no test can grow that much by running. An import has to be parallel,
show progress, survive being interrupted, and start nothing if one row is wrong.

## Two designs

**Workers import when they first start**, each for its own keys, and the first checkpoint makes it durable. It uses the
whole cluster. But real machines share no files, so each would need a copy; 120 workers would each read all of it; a bad
row would be a job that fails again and again, not an error at the user's terminal; and any worker's crash would start it
all again. We did not build it.

**A tool builds the state and publishes it**, which we chose. Each of its threads lays out the job for one share of the
keys, fills the job's own tables and archives, and snapshots them as a worker would. One command then makes all shares the
checkpoint of epoch 0, and is refused if the job has begun. Coordinators wait for it. Starting is then an ordinary restore,
onto any number of workers. Until that command only the tool's sessions hold the bytes, so there is nothing to clean up.
The price is that one computer does the work, and that an interrupted import starts from the beginning. [Parts](#parts)
lifted both later.

Every thread reads every line, and skips those of other shares after parsing the meter. Routing rows between threads would
read less, but would lose their order, and order is how a repeated interval is caught without a lookup.

## Parts

Kelvane's history is about 200 GB, and the tool sends all three copies. A small cloud machine sends about 150 MB/s, so that
is over an hour, all lost if it is interrupted. We did not run that; the sum was enough.

So `--part I/N` builds the shares of one Nth of the keys, and *stages* them: one command makes the catalog reference the
part's extents and a list of its state. When all are in, the lists are joined, and the same command as before makes them epoch
0. It names the lists that were joined, and is refused if a part was replaced or discarded meanwhile.

- **Who joins.** The last tool can die between staging and joining. We could have asked the user to run a part again, but
  `weir status` would show none missing. So the waiting coordinators watch for a full set too. They all race, and one wins. The
  other way was a manifest of manifests, which needs no second step, but every restore would have had to know of it.
- **Threads.** Thread `t` of `T` in part `I` builds share `I T + t` of `N T`. A part's borders then do not depend on `T`, so
  computers of different sizes can mix.
- **Mixing inputs.** Each part carries N and a hash of the input's bytes. Names and sizes would be cheaper, but mending one digit
  changes neither. It costs one more reading of the files, and mending a row means starting over. Two parts that disagree and
  start together are found out only when the second has been built.
- **The first copy** goes to the store of the machine that imports, which saves a third of the traffic. The tool finds its machine
  by trying to bind each host's address. With few parts that would be a trap: one of two parts is 100 GB on one disk. So it is
  done only with at least half as many parts as stores, and never without `--part`.

It does not make reading files cheaper: every thread of every part still reads every line. For 45 parts of a CSV export that
may well be the limit, rather than the network. We have not measured it. The made-up history has no such cost.

The simulator runs it through its storms: tools on three machines stage parts, repeat them and exit, and in some seeds one
stages a part of another history, which no bill may show. It also crashes them before and after staging and joining. None of
this found a bug.

One run on one computer, at a load average of about 80: 12 machines on loopback, 98,000 meters, 4 days. One part alone took
0.6 s, and put one whole copy, 53 MB, on its own machine. The other 11 together took 1.9 s. `weir verify` passed. That shows
that it works, and nothing about real networks.

## Numbers

Five machines on one computer with a load average of about 50, three synced copies, 8 threads, one run each.

| input | intervals | time | tool's CPU | on disk |
| --- | --- | --- | --- | --- |
| made up: 200,000 meters, 4 days | 77 million | 4.0 s | 9.6 s | 3.6 GiB |
| CSV sorted by time: 100,000 meters, 2 days, 1.06 GB | 19 million | 4.4 s | 28.6 s | 0.9 GiB (1.7 just after) |

At those rates Kelvane's 11.5 billion intervals would take 10 and 45 minutes. That is an estimate, and a low one for files,
which are sorted by merging.

The auditor passed with `--imported` on `backfill` and on `skew`: 100,000 meters, 5 days, 90 s, archive budgets of about a
ninth of the state, cold caches, and the coordinator's machine destroyed mid-run. The worst lags were 10.4 and 11.8 s.

## Does the job feel the size?

`weir bench --meters 200000 --seconds 45 --warmup 6 --interval 2s --worker-memory-mib 64 --history-days D --fault wipe
--fault-at 30s`, once each, with a load average of 60 to 80:

| days | checkpoint, p50 | longest pause | table bytes a checkpoint | disk bytes a reading | recovery | longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 147 ms | 64 ms | 1.77 MB | 373 | 0.62 s | 2.6 s |
| 2 | 76 ms | 11 ms | 1.85 MB | 405 | 0.56 s | 2.1 s |
| 4 | 58 ms | 10 ms | 2.04 MB | 394 | 0.49 s | 5.2 s |

Times fall as history grows, which can only be the machine's load changing: noise is larger than any effect of size. The
5.2 s gap looked like one, but the log's acknowledgements also stalled for 4.3 s in that run. Destroying the voters' leader on
purpose gave the same 4.4 s stall with no history and with 4 days, and gaps of 2.7 and 3.3 s. So that stall does not come
from state. Why the first gap was 2 s longer still is not known.

None of this has been run at 4 million meters or with 30 days, for want of disk.
