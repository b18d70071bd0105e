# Nexmark: jobs that are not billing

Billing shaped the engine, so it says little about other jobs. Seven Nexmark queries test the event-time API against SQL,
and give a second comparison with Flink. The results are in [figures-before-0.1.0.md](figures-before-0.1.0.md#nexmark).

## The oracle

One SQL file for each query runs on two engines. The tests use SQLite, which comes with Python, so they install nothing.
The benchmark uses DuckDB, for its size. Both read the JSON themselves, and share no code with the jobs.

All seven queries passed at the first try, so we planted five bugs. Four were caught: q3 forgetting auctions that came
before their seller, q4 forgetting bids that came before their auction, a wrong merge in q8, and a gap 100 ms too long in
q11. The fifth, dropping ties in q5 and q7, **passed**: the generated events had no tie for first place. The tests now add
bids that tie across partitions, on the edges of windows. That bug now fails both.

## JSON

The quick reader knew only what billing needs. An `Option` or an enum sent a record to `serde_json`, and strings were scanned
byte by byte. Nexmark's events are 290 bytes, mostly strings that no query wants.

| reader | ns an event |
| --- | --- |
| `serde_json` | 325 |
| the quick reader, with options and enums | 178 |
| string values 8 bytes at a time | 145 |
| 16 at a time, with the `wide` crate | 123 |

Each is the best of 200 passes over 10,000 events, in a program of its own. Fields' names are still scanned as before;
billing was not measured again. The last step does not show in the cluster's figures. q8's workers took 7.6 and 6.7
CPU-seconds before it and 8.8, 8.2 and 8.4 after, while the stores, which had not changed, went from 3.1 and 3.4 to 4.6,
3.8 and 3.7. We put that down to the busy machine, but had no quiet one to prove it on.

## Making Flink fair

- **Warm JVMs.** A first q5 in new JVMs does 215 to 264 thousand events per CPU-second, and the second 346 to 426. Only the second counts.
- **Slices.** Flink's sliding assigner keeps five entries and five timers for each slice. With one of each for an auction, the
  TaskManager's CPU for 6 million events fell from 20.9 to 15.3 s (one run each). We kept that, though few would write it.
- **A wrong guess.** Trials on 6 million events, before slices, gave 5.4 times Flink for q5 and 3.6 for q8, and we thought the aim was safe.
  At 20 million Flink is cheaper for each event, and Weir is not. We suppose that starting a job and compiling weigh less.

## Why q8 is under three times

q8 keeps 8% of the events, so it is mostly reading. Its median run, in ns an event:

| | Weir | Flink and Kafka |
| --- | --- | --- |
| engine | 422 | 1,652 |
| serving the log | 336 | 365 |

The engine is four times cheaper, and the log no cheaper. In a profile of a trial, before the last JSON step, half of the workers'
time was decoding and a quarter lz4; the windows were about 2%. The largest item in stores and brokers was the kernel's copying.
Stores write past the page cache, so a backlog comes from the disk, and it crosses two sockets to Kafka's one.

Three times needs about 85 ns less. Direct reads in the store would save a copy and the cache's pages. Reading from the stores
without a broker would save two copies, but the job would no longer speak plain Kafka. Neither is small, and neither was tried.

## The method

Events have 290 bytes on average: one person and three auctions to 46 bids, 10,000 in a second of their own time. We shuffle them within stretches of 2 s.
Each partition ends with a `tick` an hour later, which closes the last windows. Ties all win. q4 counts an auction once it has closed, and rounds down. q1 and q7 leave out the bid's padding.

A seed takes about three minutes, and up to about 12 GB of disk. It records 20 million events in eight partitions, and DuckDB works
out the answers. Each system gets the recording in its log, in lz4 batches of 256 KiB with three copies, and then
catches up. A run whose rows are not exactly DuckDB's fails.

| | Weir | Flink |
| --- | --- | --- |
| runs on | three machines on one computer, four workers | three Kafka brokers, a JobManager, one TaskManager of four slots |
| checkpoints | every second, three synced copies | every second, exactly once, one local copy |
| writes to | the ledger | a Kafka topic, in transactions |
| CPU is counted from | the job's restart | the job's submission |
| until | the last row is visible in SQL | a `read_committed` consumer has the last row |
| *engine only* is | workers and coordinators | the TaskManager and the JobManager |
| *all* adds | brokers, stores, voters, ledger nodes and supervisors | the brokers |

CPU is user and system time. Neither side counts writing the input into the log, the harness, or kernel threads.

[The Flink jobs](../checks/flink/src/main/java/nexmark) use the DataStream API with state on the heap, object reuse, and a
streaming JSON parser. q5 has a combiner before each shuffle, and builds its windows from slices, as Weir does.

**What favours Flink.** Each query runs twice in the same JVMs, and only the second, warm run counts. Its four slots share a
process, so its shuffles use no socket. Kafka serves the input from the page cache, while Weir's stores, which write
past that cache, read it from the disk. It syncs nothing.

**What handicaps it.** A checkpoint of heap state is a whole copy, every second. It takes longer over the input, and so makes
more checkpoints. Tuning was brief: Flink SQL, RocksDB, watermark alignment and other collectors were not tried.

**What it does not show.** It is a backlog of a few seconds' work, with little state. Steady traffic was not measured.
