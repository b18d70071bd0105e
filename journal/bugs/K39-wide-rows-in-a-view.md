# K39: wide rows take a worker far beyond its memory (open)

**Found by** an independent test, as a lead. Now reproduced on real processes.

**How it shows.** One worker has a budget of 64 MiB, and so should stay within 328. A view joins 4,000 rows of 50 kB with their plan, whose price then changes. All rows arrive. With rows of 50 bytes, the first step takes 47 MiB.

| build | peak after the rows, MiB | after the new price | seconds until that shows |
| --- | --- | --- | --- |
| before | 886 | 1,363 | 111 |
| the attempt | 868; 891; 906 | 1,405 | 117 |

**The attempt** is the commit "Try bounding a view's batches by their bytes". A view's changes are emitted 1,024 at a time, and a join's partners are read by their count too, whatever their size.
We guessed that those batches were the cause, and cut them at about 1 MiB. Nothing changed, so that was taken out.

**Cause.** Not found. A profile of page faults showed nothing. Two suspects are left: the last epoch's keyed rows, which are outside the budget, and the state's indexes, since a row is its entry's name there.

**Test.** `checks/known/wide-rows-take-a-worker-beyond-its-memory.py` is expected to fail.
