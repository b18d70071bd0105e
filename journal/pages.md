# State beyond memory: pages, and records that wait for them

## The problem

Slightly over its budget, a worker took 6 to 10 times the CPU and up to eight times that budget. Every meter reports in turn, and entries left memory in turn, so every
record missed, and each miss decoded a block. Only tables that asked for it could spill, and a job had to say how to end an epoch for a key that had left.
Apart from that, snapshots wrote every key every time: 106 bytes a reading with their copies.

## The rivals

A model decided between them. It is in the commit "Model five ways to keep values beyond memory", and was removed in the next. We had chosen pages by arithmetic and built them
before we ran it, so it is a check of that choice. Two million keys take 64 bytes in memory and 16 stored, behind a store on loopback. The figures are CPU for each record
in ns, in two runs on a machine with a load average of 100. All in memory took 138 and 192.

| state, in budgets | keys that an epoch changes | evict in turn | fixed resident set | local disk, in the page cache | local disk itself | pages |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 | all | 3,092, 3,679 | 438, 465 | 770, 801 | 12,802, 13,684 | **127, 114** |
| 10 | all | 3,397, 3,193 | 2,698, 2,004 | 3,708, 4,490 | 91,967, 85,176 | **78, 121** |
| 10 | 1 in 10 | 2,517, 3,031 | 1,952, 2,095 | 2,342, 2,448 | 108,111, 110,848 | **217, 220** |
| 10 | 1 in 90 | 2,802, 3,455 | 2,222, 2,096 | 2,456, 2,658 | 119,562, 105,600 | **1,227, 1,255** |
| 10 | 1 in 1,000 | 2,738, 2,618 | **2,388, 2,298** | 6,886, 6,494 | 121,867, 117,602 | 27,821, 12,873 |

- A fixed resident set ends the cliff at 1.2, and does nothing at 10. A miss that is served alone costs over 2 µs wherever it is read from.
- A local disk saves no CPU. It would save traffic, but a worker reads from its own machine's store, so under 0.1 of 158 bytes a reading crossed a zone.
- Pages lose when fewer than about one key in 150 changes. The model flatters them: billing's entries take about four times as long to unpack, so its real limit is
  probably near one in 40. **Meters that report every 15 minutes, with 10 s checkpoints, are at one in 90.** An epoch then costs as much as if all had reported. We have not measured that on a cluster.

## The design

- **A page** is a range of one operator's keys, in all of its tables, of at most 1 MiB or a 32nd of the budget. It is the unit of saving, of leaving memory and of waiting.
  Keys that share a token are parted by the rest of their hash.
- **The engine looks at the page before it calls the operator,** so `State::get` still cannot fail. If the page is away, the record joins its queue, encoded if it came from an exchange.
- **Queues are served at the barrier, or fullest first** when they fill the memory. A page is never read for one record, so the resident set is fixed in effect.
  Those with the fewest records for their size leave first.
- **An operator runs on a coroutine.** `end_epoch` has to visit more changed keys than fit, in a plain loop of the job's. Calling it once for each group of pages was the other way, and was not built:
  an operator that counts epochs, or takes a flag, would go wrong silently. The price is one `unsafe` line and the crate `corosensei`. Revisiting and restating became ordinary loops.
- **Keys and values are saved apart,** each as up to 16 patches of packed columns, by place. Removing an entry moves the last one into its place, so there are no tombstones.
  A page that leaves memory writes a patch that the next checkpoint needs anyway. A restore reads nothing until a record comes.
- **A patch can keep a whole extent alive,** so the live bytes of sparse extents are copied, unread, into extents of their own.
- **A value's size is estimated through serde,** from the first eight items of each collection.
- **However small the budget, 256 KiB may be under way.** A fetch used to be an eighth of the budget, so a worker of 16 KiB made a round trip for each few records. See [that bug](bugs/catching-up-with-4-kib.md).

## Figures

All are single runs of `weir bench --jitter` for 50 or 60 s, at a load average of 80 to 220, of builds with many codegen units. Runs that are compared ran at the same time. Every bill was verified.

One worker has a million meters, which is about 195 MiB of tables. The seed was new.

| workload | budget, MiB | tables, in budgets | ns a reading, all processes | times that in memory | ns, the worker | written by it, B | read | its peak, MiB | the aim for that | worst lag, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kelvane` | 1,024 | 0.2 | 1,445 | 1 | 348 | 34 | 0 | 384 | | 11.4 |
| | 165 | 1.2 | 1,987 | 1.38 | 632 | 47 | 27 | 386 | 312 | 12.5 |
| | 64 | 3 | 2,365 | 1.64 | 900 | 139 | 100 | 213 | 160 | 16.8 |
| | 20 | 10 | 2,544 | 1.76 | 1,114 | 152 | 157 | 134 | | 15.9 |
| quarter-hourly | 1,024 | 0.2 | 2,421 | 1 | 951 | 96 | 0 | 575 | | 12.8 |
| | 165 | 1.2 | 3,547 | 1.47 | 1,784 | 270 | 88 | 411 | 312 | 11.8 |
| | 64 | 3 | 3,918 | 1.62 | 1,746 | 283 | 151 | 222 | 160 | 19.2 |
| | 20 | 10 | 5,280 | 2.18 | 2,732 | 361 | 317 | 145 | | 23.1 |

The aims were 1.25 and 2. Only `kelvane` at ten times meets its aim, and only because the cluster's fixed cost is large at this size: the worker alone takes 3.2 times as much.
Before exchanges and the ledger's rows became cheaper in memory, the same runs gave 1.10 and 1.67, and 1.29 and 2.20. With 3 million meters on one worker they gave 1.23 (540 MiB) and 1.74 (64 MiB).

Much of what is left is output. An epoch's rows do not fit either, so they are put aside on the stores and read back, and the ledger then writes their keys again.

With 2.4 million meters on three workers of 16 MiB, one machine was wiped. The lag was 15 s before, 33 s at worst, and 17 s afterwards. The aim was 20.

### What each change gained

With 1.6 million meters on two workers. The last column is from `perf`, in ns a reading.

| change | effect |
| --- | --- |
| columns, and keys once | a checkpoint writes 11.7 to 12.6 MB, not 58.7: 22 to 24 bytes a reading with copies, not 110 |
| pages, with the old index in each | looking ahead rose from 75 ns to 157, and the worker from 722 to 933 |
| an index of 32-bit buckets, with what a record needs in a sheet's first cache line, and 8 records to a burst | looking ahead fell to 105, beside 78 for the old table. The three operators' own code took 57, not 106. A worker took 280 MiB, not 301 (309 before pages) |
| columns also for types that convert themselves, each batch read back | at ten times the budget, 127 bytes read for each reading, not 156 |
| reading no page into spare memory unless all fit | we expected a third less to be read at three times the budget. It was 100 bytes, beside 105. It is kept since it is less code |
| queues in chunks of 8 KB, not 4 | they reuse the memory that pages leave. The allocator of small blocks held 2 to 6 MiB, not 19 to 74. The runs had 1 and 2 million meters |

## What went wrong

- **Finding state is hardly quicker than it was,** and far from its floor of 15 ns. Three fifths of the time of looking ahead is spent on the two prefetch instructions themselves. We take that for misses in the TLB,
  but this machine has no counters to show it.
- **The aim for memory, 1.5 budgets and 64 MiB, is missed.** The C library's heap stays at its highest, and large buffers are mapped beside it. The program's own pages are 25 MiB, and a
  ledger file's append 16. Trimming the heap five times a second and purging at once took a worker of 64 MiB from 219 to 162 MiB, and from 1,171 to 1,537 ns a reading. We kept the speed.
- **A page that was split between the barrier and its packing lost half of its keys** in that checkpoint. See [the bug](bugs/half-a-page.md).
- **Pages of 1 KiB,** which a budget of 4 KiB first gave, made a restore of 100,000 keys take over 13 s in the simulator. They are now 32 KiB at least.
- **Keeping a broadcast page in memory for the epoch that used it** had 15,000 values in memory where 400 fit. `get_recent` now waits for its page instead.
- An operator with an `end_epoch` reads and writes its pages twice: once for the records, and once for the loop. To join the two, the loop would have to call the operator that is running it.

## Tests that changed

- `records_whose_values_have_come_back_wait_…` bound the number of records under way. Theirs were empty, and 190,000 of those now fit in the budget. They carry 128 bytes now. The bounds and the planted bugs are the same.
- `what_it_releases_makes_more_state_and_output_than_fit_in_memory` counted an emptied value as 64 KB. It used to be removed by a function that is no longer called. It now stops counting when it is emptied.
- Four planted bugs of the old design are gone with its code. Five others take their place in the same story, and the model of tables has seven.
  One more, in which a record overtakes its page's queue, was caught by none of 200 seeds. It takes a chain of two operators: see [the review](state-review.md).

## Later: output, and memory that lies in pieces

A throw-away wrapper of `malloc` showed a worker of 64 MiB with 87 MiB live in a heap of 135. At a barrier, queues are freed in pieces of 8 KB that lie between those of other queues.
The budget took that for room, and kept pages of several hundred KB, which fitted in none of it. Three changes followed, which we measured only together:

- **Output that does not fit is written as the ledger's own files,** and so only once. Before, it was parked as rows and read back. PostgreSQL and topics still park theirs.
- **While state is beyond memory, output may take an eighth of the budget,** and not a quarter or more. The ledger then keeps no rows for links.
- **What queues have freed counts as used** until they are nearly empty.

These are single runs as above, at a load average of 150 to 190. Those of one workload ran at the same time. Each pair is before and after.

| workload | budget, MiB | CPU, times that in memory | written by the worker, B | its peak, MiB | the aim for that |
| --- | --- | --- | --- | --- | --- |
| `kelvane` | 165 | 1.16, **1.08** | 55, 81 | 371, **309** | 312 |
| | 64 | 1.59, 1.55 | 133, 89 | 211, 172 | 160 |
| | 20 | **1.61** after | 99 after | 118 after | |
| quarter-hourly | 165 | **1.04** after | 154 after | 335 after | 312 |
| | 64 | 1.67 after | 189 after | 183 after | 160 |
| | 20 | 2.43, **1.77** | 246, 173 | 143, 133 | |

The aims for CPU are met here, but the old code met one of them too, which it had missed before: a busier computer makes the cluster's fixed cost larger, and so each ratio smaller.
The worker alone takes 1.4 and 3.1 times as much on `kelvane`, and 1.2 and 1.8 times on quarter-hourly. The quarter-hourly runs at 20 and 64 MiB fell behind, for want of cores. A later pair with another seed kept up at 20 MiB, with 1.61 times the CPU and 20.2 s of lag.

With 2.4 million meters on three workers of 16 MiB and a machine wiped, the lag was 12.5 s before, 16.6 s at worst and 12.7 s afterwards, at a load average of 130.
An earlier try ran beside seven other clusters, and fell behind before the fault: old and new code both reached 130 s. So the 33 s above were probably a want of cores too.

At 1.2 times the budget we paid 26 bytes a reading for 62 MiB, since the ledger's files are no longer linked. A budget is there to keep a machine from running out of memory, so that came first.
The aim for memory is still missed by up to 23 MiB. What is left is 24 MiB of the program, and many buffers of 4 to 7 MiB.

## Four budgets, with billing

These are single runs on an overloaded 32-core machine, of `weir bench --jitter --meters 1000000 --workers 1 --seconds 50 --warmup 20 --worker-memory-mib N`.
The worker has about 195 MiB of billing's tables, and every key gets a record in each epoch.

| budget | the cluster's CPU | the worker's | bytes that it writes and reads for a reading | its peak memory | worst lag |
| --- | --- | --- | --- | --- | --- |
| 1,024 MiB | 1 | 1 | 40 | 385 MiB | 15 s |
| 165 MiB | 1.1 times | 1.4 times | 104 | 309 MiB | 15 s |
| 64 MiB | 1.6 times | 2.8 times | 222 | 172 MiB | 21 s |
| 20 MiB | 1.6 times | 3.1 times | 246 | 118 MiB | 23 s |

A worker's process takes more than its budget. Beyond memory, allow one and a half times the budget, and 100 MiB. While all state fits, an epoch's output may take as much as the budget again.

After a crash, reading pages back took about 1.5 s of a worker's thread for each GiB.
