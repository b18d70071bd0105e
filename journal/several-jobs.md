# Several jobs in a cluster

## The problem

A cluster ran one job. A team that wanted a second view of the readings had to put it into billing's program, where its bugs and backfills stop the bills, or run a second cluster with a copy of the log.
[jobs-by-id](jobs-by-id.md) gave each job an id. That is not enough: reading the code showed seven ways in which a second job would still hurt the first.

## The design

An added job runs the first job's code, unchanged, in processes of its own. `Meta` puts the job's id on what they send, so the commit protocol does not know that there are several.
The first job stays special: it has no budget, it alone sweeps the bucket, places readers and speaks for outside systems, and it keeps its stored form. So nothing had to migrate.

| the harm | the cure |
| --- | --- |
| A stuck job's hold fills the disks, and producers are refused | Each job has a hold. The catalog adds up, at every tick, the job's files and the expired records that its hold keeps. Beyond the budget, or the room that is left for input, the job is fenced, commits what it has decided, and loses its hold |
| Nothing expires until a new job has run | The `Upgrade` that starts a job names its topics, and only those wait |
| Producers get retriable errors until a new job has declared its inputs | The same command declares them |
| A job makes a topic refuse producers that it took before | Each topic keeps what each job tolerates. A job that would tighten a topic in use is refused |
| A job in SQL turns on stamps for the whole log | An added job does so only if it has a source with a primary key. Stamps change no result, but cost each flush a query |
| A coordinator quarantines a machine for all roles | An added job's quarantine is its own, for 120 s. The judge of machines ignores its sessions |
| A backfill takes the CPU, the memory and the brokers | Niceness 10, the first place in the kernel's list of victims, a limit on resident memory that the supervisor enforces, a limit on each worker's reading, and a choice of machines |

Adding takes two commands. `DraftJob` makes an empty job, in which the program is checked as in any upgrade. The `Upgrade` starts it. A draft holds nothing and expires.

A statement's view is of the first job, and lists the newest epoch of every other at that moment. Another job's view is opened, under the same pin, only when the planner names one of its tables.

## Options

| question | option | why not |
| --- | --- | --- |
| epochs | one sequence for all jobs | Billing would wait for the slowest job's barrier |
| processes | all jobs in the first job's workers | A panic, a hang or an upgrade of one would be a recovery of all |
| limits | cgroups | They need a delegated hierarchy, which `weir up` and most containers lack |
| | `RLIMIT_AS` | The allocator reserves far more than it uses |
| the rate of reading | a share in the broker | The broker would have to know each connection's job. A limit in the reader needs nothing new in the protocol |
| ports | a second range in `cluster.toml` | Every existing cluster would need new files and firewall rules. Workers' ports are already open |
| rules | let the strictest job decide | Adding a job would refuse billing's producers |
| stamps | turn them on for all at version 3 | Every cluster would pay for them, also with one job in Rust |
| `weir.epoch` | it concerns the first schema of `search_path` | Changing the path would silently change the epoch's meaning, and no query could join two jobs' past |
| reading | open every job's view for each statement | Each of billing's queries would cost more with each job, and fail with any of them |

## Measurements

Three machines on one busy computer, with the billing job and no input. Each added job counts `readings` by meter, with the default settings. CPU time is from `schedstat`, over 30 s.
The supervisor and the SQL crates were built without optimisation, so these are upper bounds.

| added jobs | processes | cores, all processes | cores, the added jobs' own | their memory (PSS) |
| --- | --- | --- | --- | --- |
| 0 | 21 | 0.059 | | |
| 1 | 25 | 0.086 | 0.005 | 46 MiB |
| 20 | 101 | 0.261 | 0.089 | 370 MiB |

So one of 20 idle jobs costs about 0.01 cores. Over half of that is spent by voters, brokers and stores, on its sessions, its fetches and its empty checkpoints.
With 5,000 meters for 30 s, all 20 were on time and had the same count, every bill was right, and billing had no recovery.

## What went wrong

The simulator runs a machine's added jobs in one process. A task that was detached kept the session of a moved coordinator alive, so its successor never registered. That process now ends whenever the plan takes one of its parts away.

A review found two more. A job that was added again wrote its whole output again into its namesake's topic, so a topic now remembers its writer.
And an added job stopped a topic's compaction outside its budget, even once it had stopped. Such a topic now counts whole, and a stopped job is left out.
A test by hand found that a job which stopped before its first checkpoint began afresh when it was resumed, and so skipped what had expired. The catalog now refuses to resume it then.

## Where it meets other features

| it meets | what happens | shown by |
| --- | --- | --- |
| a name that is used again | The new job has a new id, and its epochs begin two above the old one's last. Commands find the id once, and then carry it, so none acts on a successor | `jobs/tests/added.rs`, `operate/added_jobs.rs`, the story `meeting` |
| a backup and a restore | The backup has the whole catalog and all programs. Every job's epochs jump, and each has its own `log_gaps`. A restore into a cluster with Apache Kafka or PostgreSQL is refused | `operate/added_jobs.rs`, `meeting`. That refusal has no test |
| expiry, compaction and merges | A ledger node merges and expires added jobs' tables one at a time, beside the first job's. A named epoch forbids removal. The pin keeps the files of a removed job for an open cursor | `meeting` |
| a rescale | The first job takes the ports that it needs, and the added job's process moves | `jobs/tests/added.rs` |
| an upgrade | Each job has its own releases. A stopped job refuses one | `operate/added_jobs.rs` |
| a rolling upgrade of Weir | No job can be added before version 3, nor while the first job's program is of an earlier release | the formats by the test `samples`, the refusals by nothing |
| a bucket that is slow or away | As for the first job. Objects do not count against the budget, so ones that stay on the disks meanwhile do | not tested by itself |
| a full disk | An added job stops once it keeps more than is left for input | the budget is tested, but not a full disk |
| a user with few rights | Tables are checked as `JOB.table`. Changing a job needs `administer` | `operate/doors/rights.rs` |
| a crash, and a command given twice | A draft expires or is replaced. A second `add` is refused by name, and a second `remove` finds no job | `operate/added_jobs.rs`, `meeting` |
