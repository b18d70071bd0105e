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
The price is that one computer does the work, and that an interrupted import starts from the beginning.

Every thread reads every line, and skips those of other shares after parsing the meter. Routing rows between threads would
read less, but would lose their order, and order is how a repeated interval is caught without a lookup.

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
