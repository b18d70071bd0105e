# Results after the last fixes

38 runs of `243a7963` judged the 88 [promises](../checks/promises/promises.md), with 512 faults and 37 million audited records: **86 held, the judge called 2 broken, and none was left unchecked.**
Both verdicts come from how the checker counts, as shown below. Two runs, `hostile` and `full`, did not finish.
No run lost an acknowledged record, got a result wrong, or showed a partial, old or rolled-back epoch.
"Held" means that no counter-example came up in the part of the promise that the checker tries. No rule of the judge was changed.
"Give a drained machine no only copy" came after these runs.

## What the judge called broken

**P46: in `overflow-energy` it found 16 panics in the workers' logs,** and it counts each as a crash, as it did [before](promises-before-last-fixes.md).
They are how billing stops at an overflow, as P6 demands. The worker catches the panic and reports it, and the same process goes on to the next try.

**P82: in `hostile` it found a wait of 4.6 s, where 4 are allowed.** The scenario gave up 115.5 s into the run and ended its cluster, while its readers went on noting failures until 120 s. That is the wait.
The coordinator's log has a commit every 2 s up to the end. The verdict that the run printed itself was "held"; the table has that of the whole history.

## What did not finish

**`hostile`** gave up because no attacker finished a pass in the last flood, "batches that expand". It did so with seed 600 too, and the cause was not looked for. So that flood shows nothing, and the bills were not audited.
The steps that it never reached, for P76 and P77, were run by themselves as `users`, and held.

**`full`** sent 399,000 readings a second for 46 s to 120 workers. All 22 million records were acknowledged, and an epoch was committed every 10 s, each in under 0.8 s.
Then the auditor ran out of the 2 GB that the checker gives it. So neither the bills nor the lag were judged, and **this check does not show P51 at full load.**

## What held

**P67, the bug of the last check, held in `whole-zones --seed 600`,** the run that had found it, and in every other run that tried it.
P51 and P52 held at 100,000 and 70,000 readings a second, with a worst lag of 5.6 s of 10.
The longest waits were 26 s, with a zone's brokers behind a firewall, and 24 s, with a machine cut off from PostgreSQL. `lasting` and `limps`, which were left out last time, held.

The four scenarios that are not in the repository were [as before](promises-before-last-fixes.md#four-promises-that-had-never-been-checked-from-outside), and P6, P23, P32 and P43 held.
Each of the ten records acknowledged just before a power cut was on three disks, and all 62 files that were written without a sync were lost.

There was no time for `expiry`, `firewalls`, `hindered-changes`, `limping-workers`, `no-new-connections`, `one-way`, `q4`, `q11`, `rot`, `shares`, `short-limps`, `slow-processes`, `stuck`, `two-stores` and `zone-stores`, nor for `whole-zones` with the new seed.

## The runs

Four clusters, and at the end seven, shared 16 cores of a busy computer with 32, whose load average is given for the start and the end of each run.
`hostile`, `calm`, `users`, `skew` and `full` ran one at a time, though other work still used the same cores.
Each was made once, and none is left out. The wait is the longest through which enough was alive, in seconds.

| run | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- |
| alike-700 | 86 to 68 | 4 | 666,998 | 2 |  |
| bookmarks-700 | 62 to 23 | 20 | 378,998 | 2 |  |
| calm-700 | 91 to 76 | 0 | 5,078,498 | 6 |  |
| careless-700 | 48 to 84 | 14 | 939,998 | 3 |  |
| changes-700 | 60 to 62 | 24 | 1,499,498 | 4 |  |
| crashes-700 | 6 to 39 | 23 | 2,603,998 | 6 |  |
| cuts-secured-700 | 117 to 64 | 12 | 2,800,498 | 4 |  |
| disks-700 | 36 to 49 | 6 | 190,498 | 5 |  |
| flapping-700 | 23 to 79 | 8 | 2,698,498 | 8 |  |
| full-700 | 49 to 29 | 0 | not audited | 11 | not finished |
| given-up-700 | 67 to 45 | 16 | 11,164 | 2 |  |
| growth-700 | 86 to 67 | 7 | not audited | 3 |  |
| history-700 | 89 to 52 | 59 | 926,998 | 5 |  |
| hostile-700 | 29 to 85 | 4 | not audited | 5 | P82, not finished |
| idle-day-700 | 100 to 70 | 0 | not audited | 0 |  |
| kafka-700 | 6 to 25 | 18 | 91,320 | 12 |  |
| lasting-700 | 84 to 117 | 3 | 1,913,498 | 19 |  |
| limps-700 | 89 to 102 | 2 | 1,750,498 | 16 |  |
| long-call-700 | 100 to 82 | 1 | 40,581 | 2 |  |
| one-700 | 69 to 36 | 8 | 638,998 | 3 |  |
| overflow-charge-700 | 68 to 58 | 3 | not audited | 0 |  |
| overflow-energy-700 | 74 to 69 | 3 | not audited | 0 | P46 |
| overflow-refund-700 | 68 to 58 | 3 | not audited | 0 |  |
| poison-700 | 74 to 68 | 3 | 3,100 | 2 |  |
| postgres-700 | 10 to 60 | 23 | 37,680 | 24 |  |
| power-cuts-700 | 77 to 100 | 16 | 244,498 | 3 |  |
| q5-700 | 73 to 69 | 24 | 19,024 | 4 |  |
| q8-700 | 68 to 29 | 24 | 19,124 | 3 |  |
| s3-700 | 39 to 21 | 29 | 48,440 | 15 |  |
| skew-700 | 70 to 49 | 0 | 4,450,498 | 5 |  |
| slow-700 | 25 to 80 | 10 | 2,469,498 | 13 |  |
| storm-700 | 14 to 60 | 51 | 1,729,998 | 9 |  |
| three-700 | 82 to 74 | 8 | 620,998 | 3 |  |
| upgrades-700 | 60 to 36 | 8 | 449,498 | 4 |  |
| users-700 | 76 to 72 | 2 | 406,998 | 2 |  |
| whole-zones-600 | 80 to 117 | 6 | 933,998 | 26 |  |
| within-700 | 118 to 74 | 16 | 1,882,498 | 6 |  |
| zones-700 | 21 to 89 | 54 | 1,777,498 | 6 |  |
