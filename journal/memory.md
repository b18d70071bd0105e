# Where the memory went

## The problem

After the first tuning the standard run took 4.6 to 4.8 GiB, against 4.0 to 4.2 at the baseline and an aim of a fifth of
Flink's 20.4 GB. With 120 workers it took 10.7 GB, and an idle worker 36 MB. The measure is the highest sum of resident
sizes, as `weir bench` counts it.

All figures here are single runs with seed 1, on 8 cores of a 32-core machine at a load average of 30 to 55. Memory
repeats well there. CPU does not: one binary made 334,000 and then 454,000 readings per CPU-second. So we judged CPU by the
share of page faults in a profile. The runs are shorter than the standard one. Those of 78 s close an interval and a
month, and those of 90 s also reach the ledger's first merge.

## Finding it

We counted the bytes of live blocks in a throw-away allocator, and read `/proc/PID/smaps`.

- **Every process** had 11 MB of its own before it did anything. 5 MB were tables of pointers, mostly the SQL engine's,
  which a position-independent program rewrites when it starts. 6 MB were mimalloc's three first huge pages.
- **A store** had at most 38 MB live and a broker 16, but they held 40 to 60 MB on average. mimalloc sets 4 MB aside for each
  size of buffer between 84 and 512 KB, and with huge pages at least half of that is resident at once.
- **A worker** reserved 557 MB at its peak, part of it never written, and held 640. With huge pages, reserved is resident.

## The changes, in turn

MiB, each role at its own peak. The 15 voters, coordinators and supervisors are in the total only.

| version | run | workers | stores | brokers | ledger | all |
| --- | --- | --- | --- | --- | --- | --- |
| change 1 | 78 s | 3,289 | 306 | 373 | 172 | 4,422 |
| and 2 | 78 s | 2,484 | 215 | 244 | 131 | 3,319 |
| and 3, 4 and 5 | 90 s | 2,458 | 218 | 251 | 173 | 3,286 |
| and 6 | 90 s | 2,360 | 188 | 253 | 172 | 3,157 |
| and the sink's smaller buffers, with other work on CPU (`1d0abe5`) | 90 s | 2,034 | 219 | 259 | 174 | 2,879 |

1. **A fixed address.** `crates/cli/build.rs` passes `-no-pie` to the linker, so no dependency is compiled differently.
   The price is that the program's own code is no longer at a random address, which would hinder an attack on a bug in
   unsafe code. The heap, the stack and libraries still are.
2. **Three allocators, by size** (`crates/allocator`, which adds `unsafe` code but keeps no state).
   - Under 8 KB: mimalloc, as before.
   - Buffers: the C library's heap, which joins free neighbours. The supervisor tells it to use huge pages and to keep up to
     64 MB of spare. That replaces `MIMALLOC_PURGE_DELAY`, which had kept every outgrown table for 30 s.
   - Tables: a mapping each, of huge pages, grown with `mremap`. Doubling copies nothing and leaves nothing behind.

   We did not try jemalloc, which needs `make` to build.
3. **No huge pages for small blocks.** An idle process's own memory fell to 1 MB. A job whose state is millions of small
   strings will miss the TLB more often; we have not measured that.
4. **A snapshot reserves what the last one took.** It had reserved each entry's size in memory, over twice its encoding.
5. **Mappings from 8 MB, not 4.** At 4 MB the sink's sort got fresh pages at every checkpoint, and zeroing them was 2.3% of
   the workers' time. Now page faults are under 0.1% of it between the closes of intervals. That gave back most of what 3
   and 4 had saved at the peak, or so we infer: they were not run apart with a close.
6. **Cached blocks of merged runs.** The cache of cold state let them "age out", but it is never full in this run. So each
   closed interval was held once for every time that it had been written.

## Idle, and 120 workers

| MiB, the mean of five idle processes | resident | of which its own | before |
| --- | --- | --- | --- |
| worker | 14.5 | 1.1 | 35.6 and 13.0 |
| supervisor | 9.7 | 0.8 | 29.0 and 11.0 |

With `--workers 120 --seconds 40 --warmup 20` the total was 6,994 MiB with changes 1 and 2, 5,750 with 3 and 4, and 5,932
at `1d0abe5`. A worker has 24 MB of its own. Page faults were 2% of the workers' time in a run of 50 s. Stores peak at 430 to 530
MiB there, since all 120 upload at once.

## What is left

- **The program's own pages** are 10 to 17 MB in each process: 0.5 GB of the standard run's sum, and 2.3 GB with 120 workers.
  There is one copy in the computer, but the sum counts it for each. The kernel maps 64 KB around each page that is used,
  and those are scattered over 120 MB of code. Unmapping them after the start would lower the figure and free nothing, so
  we did not.
- **The peak** is when the interval and the month close. The workers then hold 2.0 GiB, and before it 1.4.
- **Hot state** is about 170 MB a worker, by the sizes of its entries. Two of the three indexes are only 38% full, since
  their size is a power of two. A fuller one costs CPU.
- **The heap gives back only its top.** A ledger node may keep much of what a large query took. While every bill was being
  verified, the five held 0.6 to 0.7 GB of their own, against 1.4 with mimalloc.
- **Other C libraries, and glibc before 2.35,** ignore the advice on huge pages. Buffers then take more page faults. The
  same holds for processes that no supervisor starts: `weir bench`'s verifier spends 12% of its time zeroing pages.

## Wrong guesses

- That the brokers' cache of new batches and the stores' buffers were large. It was the allocator around them.
- That keeping freed memory longer was the only cure for zeroing it. Freeing less, and using what is free for any size, did better.
