# The third pass over the workers

## The problem

After [the second pass](second-pass.md), workers took 727 ns of a reading's 1,466, where the aim leaves them about 380. The release was near, so only local changes were allowed, and none to a stored format.
**They gained about a tenth. The aim is still missed.**

Figures are from `perf record` of `weir bench --jitter --seconds 110`, kernel included, over 85 s that end a month and an interval. Both builds ran at once, on a 32-core virtual machine at a load of about 140.
That is one pair of runs. The old build was compiled as for a release, and the new one in many units, but for the job's own crate. Functions that were not changed differ by up to a fifth between the two, so gains under 3 ns are unsure.

## What was changed

Each gain is that of the change's own functions.

| change | ns before | after |
| --- | --- | --- |
| looking ahead also asks for the group of buckets that a hash overflows into, for no line twice, and 16 keys at a time | 89 | 68 |
| the combiner hashes a batch and prefetches its doors and slots before it branches | 27 | 17 |
| planning, packing and unpacking integers use AVX-512 where there is any (`packed/vectors.rs`) | 35 | 26 |
| so does finding multiples, and factors are listed without a branch on whether they are new | 12 | under 8 |
| the sink and a dictionary's receiver spread their prefetches among the work | 18 | 14 |
| the same for a dictionary's sender | 13 | 13 |
| a bill's row is written inline | 11 | 8 |
| a round of the worker's loop passes over operators for which nothing waits | 7.4 | 5.2 |
| clearing fresh memory: a snapshot's pages are not joined, and a table whose files never link keeps few rows | 69 | 66 |
| **all of the workers** | **731** | **659** |

Their peaks of memory averaged 447 MiB before, and 434 after.

- A fifth of looking ahead lay on one load: that of the second group, which nothing had asked for. Switched on and off each second within one run, that prefetch alone took three tables from 72 ns to 58.
- The second pass had tried passes for the combiner, and lost. This version also keeps each key's hash. Switched within one run, it took 25 ns to 15. A model had promised only a sixth.
- A table that has linked no file for three epochs keeps the rows of only two. If its keys then settle, it writes one more epoch of nearly whole files than it used to.

## What lost

- **"Prefetch large tables past the outer caches."** A model gained 12%, and we hoped that the combiner and the known prices would then stay cached. Switched within one run, looking ahead took 63 ns against 58, and those two did not move.
- **Finding all places of a batch first,** and then working through it: 130 ns against 95 in a model of three tables. The misses no longer overlap the operator's work.
- **Putting off keys that overflow** until the next burst: 110 against 85 in the model. Looking ahead by 32 or 64 keys gained nothing either.
- **Inlining the operators into the runner:** 63 ns against 62. The compiler then stopped inlining the access to state.
- **AVX-512 for a dictionary's look-up:** 13 ns against 12. The compiler did not make it one comparison.
- **Small pages for fresh memory** cost 0.5 ns a byte here, and huge ones 2.0, probably because this virtual machine hands free huge pages back to its host. But random reads of small pages took 11 to 22 ns against 8.
  We did not tune for that.

## Why the floor is far

Outside the closing of the month, workers now take 450 to 490 ns. The prototype's engine takes 250, with no recovery, cold state or general API.

| ns a reading | | what it would take |
| --- | --- | --- |
| looking ahead, and the three operators | 130 | fewer tables. A random line costs about 8 ns here however it is asked for, and a reading needs eight or more |
| the kernel clearing memory | 66 | growing by less than 135 MB a worker when a month ends. Traced faults put about half on the new month's bills, at 80 bytes each and the holes that growth leaves |
| the rest of the kernel | 45 | fewer messages |
| dictionaries, multiples and integers | about 80 | more bytes between zones, which cost a hundred times as much |
| the sink | about 45 | state that is kept in the order of tokens |

Nothing else has 4%. Halving the whole needs operators that take columns, and one table for a meter's interval and its contract.

A worker's peak at a budget of 64 MiB was neither worked on nor measured again.
