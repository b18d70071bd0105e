# Sorted files: packed blocks, fewer merges, maps and expiry

**The problem.** An archived interval took about 35 bytes, and everything was merged whenever the newer runs came to a third of the oldest.
With real meters each reading closes an interval, so the archive wrote 108 bytes a reading, for each copy. It also had no
deletes, ranges or expiry, which SQL jobs and `dedup_by` need.

## What changed

- **No tokens are stored.** They follow from the keys. A checksum for each page still shows a changed `Key::token`.
- **Keys and values are split into packed columns,** in pages of 128 entries. The split works on encoded bytes, with the type's shape
  as a hint. Typed columns were not built: a merge would allocate every string, and a lookup would decode a whole batch.
- **Merges are tiered,** eight runs at a time. The oldest are taken in only if the manifest's summaries (a HyperLogLog, a count of deletes,
  and eight quantiles of the deadlines) show that much is dead. A run that has wholly expired is dropped unread.
- **A buffer holds a whole epoch,** up to 64 MB.
- **A map's name is appended to its encoded key,** and a delete is an empty value. So indexes, filters and rescaling are as in 0.1.0.
- **Expiry is judged at each read,** by a time that is saved with the checkpoint and never goes back.

`cargo run --release -p weir-state --example sorted` is one worker's share for 30 epochs, with one copy. These are single runs at a load average of about 100:

| for each record | written before | now | read before | now | CPU, against before |
| --- | --- | --- | --- | --- | --- |
| quarter-hourly | 108.2 B | 13.3 | 102.3 | 8.3 | 0.51 to 0.57 |
| backfill, with no history | 125.0 B | 36.0 | 103.6 | 16.7 | 0.91 |
| UUIDs | | 76.1 | | 74.2 | 2.1 µs |
| the lowest ten of a map, an insert and a delete | | 7.8 | | 6.8 | 9 µs |

Those changes were not measured one by one. On real processes (`weir bench --quarter-hourly --meters 200000 --seconds 120`, old and new at once), workers' writes
fell from 409 to 225 bytes a reading, their reads from 69 to 7, and their CPU by a tenth.

Then, in pairs that shared one core:

| change | CPU |
| --- | --- |
| testing a filter's bits without branches, so that misses might overlap | 7 to 11% **more** on lookups. Not kept |
| cutting the buffer into piles by token, each sorted within the cache | 11% less on quarter-hourly |
| prefetching every run's filter first (measured with the piles, which alone changed these by under 4%) | 12 to 16% less on lookups |

`usage-bench` held 50 million UUIDs at 200,000 a second on five workers of 64 MiB, with peaks of 111 to 121 MiB and a worst lag of 12.9 s. It ran once, before those last two changes.

## Wrong guesses

- That smaller blocks would make a miss send less. A store sends whole blocks of 4 KB, so only the decoding shrank.
- That packing every value was harmless. Values of 32 KB of one letter shrank to nothing, a fetch took them for small, and
  the tests of large values found 15 times the budget in memory. Now only short values shrink.
- That a range should be an `Iterator` of `Result`s. `count` and `skip` would swallow the interrupt, and give a wrong answer only beyond memory.

## What is left

A map's range costs a binary search in every run that has the key, nearly all of it cache misses. Once the filters of `dedup_by` outgrow
memory, each batch reads the missing ones again. That was not measured.

## What ids cost

A worker keeps about 2.3 bytes in memory for each id, in filters that recognise nearly every new one. For a repeat, and for the odd
new id, it reads 4 KB from a store, while other keys go on. Filters may take about half of `worker_memory_mib`, or less if the job also has
archives or ordered maps. So allow 64 MiB for each 10 million ids of a worker. With less, results stay exact, but
filters are read again and again, which slows the job.

That sends [a job](../jobs/usage/src/main.rs) 50 million UUIDs at 200,000 a second, and 100,000 of them twice, and checks the sum. On five workers of 64 MiB,
on one busy virtual machine with 32 AMD EPYC cores:

| | |
| --- | --- |
| worst lag, with 10 s checkpoints | 12.9 s |
| a worker's peak memory | 111 to 121 MiB |
| workers' CPU for an event | 4.7 µs |
