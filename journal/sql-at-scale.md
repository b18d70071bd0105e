# SQL with much state: TPC-H at scale factor 1, and a million customers

**The problem.** TPC-H had not loaded in time at scale factor 0.25, and usage billing cost 2.8 times Rust's CPU with a million customers. The aims were 18 queries at scale factor 1, and twice Rust.
All figures here are of single runs on a busy computer.

## TPC-H needed no fix

We expected a cliff where state outgrows its caches. There was none. The unchanged code loaded all 22 views at 0.25 in 63 s, on four cores, and passed all four steps.
Its workers took 141 s of CPU for that load, against 87 s at 0.1. The earlier runs had shared the computer with a load of 150 to 480, which is the likely cause.

At scale factor 1 the limit was our 8 GB of disk, since each join keeps three replicas of its own copy of its inputs. So the queries ran in eight jobs, whose sources have only the columns that they name.
Each job equalled DuckDB after every step. The last three columns are the workers' CPU in seconds.

| queries | peak disk, GB | insert nine tenths | delete and update, with a destroyed machine | delete a hundred orders |
| --- | --- | --- | --- | --- |
| 1, 2, 4, 6, 11 to 16, 20, 22, from whole records | 5.9 | 101 | 39 | 0.2 |
| 3, 10, 17 | 3.5 | 69 | 25 | 0.1 |
| 5, 19 | 4.7 | 90 | 31 | 0.1 |
| 8 | 2.5 | 47 | 27 | 0.1 |
| 9 | 2.8 | 65 | 30 | 0.7 |
| 18 | 3.4 | 67 | 38 | 0.1 |
| 7 | 2.7 | 46 | 31 | 0.1 |
| 21 | 4.6 | 97 | 44 | 0.2 |

The last four had the changes below. Two larger jobs (3, 5, 8, 9, 10 and 17; 7, 18 and 19) were stopped at 7.8 GB. All 22 in one job have not run at this scale.

## A million customers: better, and still a miss

The profile is flat, with no function over 7%. Its largest shares were cheap to cut:

| change | its share of the profile before |
| --- | --- |
| a worker asked each archive for all of its statistics, layers included, only to learn its memory | 4.4% in TPC-H, without the allocations |
| pins lie in a hash table, and not in a tree of vectors | 2%, likewise |
| keys and values of bytes are copied whole, and a key is hashed where it lies | 1.7%, likewise |
| announced reads reuse their room | part of the allocator's 8% |
| maps that usually hold little get a quarter of an operator's memory, which gives an operator 26 MB in place of 17 | not visible in a profile |

They were built together, so what each gains by itself was not measured. These are ns of CPU for each of 8 million events, with a million prices and credits loaded in the same run.
The three jobs ran at once, under a load of 300, in builds with `dialect` not fully optimized.

| | workers | all roles | ratio to Rust | a worker's peak memory, MB |
| --- | --- | --- | --- | --- |
| SQL before | 13,174 | 15,650 | 3.30 | 578 |
| SQL after | 10,700 | 12,974 | 2.74 | 637 |
| Rust | 3,304 | 4,741 | | 349 |

An earlier pair of runs of the old code had a ratio of 3.03. The new code had 2.86 over 20 million events, with a worst lag of 23 s against 13.
What remains is spread as thinly: about 15% is finding entries in the write buffers and keeping them in order, and 6% is the kernel clearing new pages.
Local changes will not reach twice Rust. One changed group goes through four sorted maps and six exchanges, three of those by the same customer, where Rust touches one value.
The next step is to run neighbouring operators with one key as one. That was not tried.
