# Results after the third fixes

54 runs of `147e2a8` judged the 88 [promises](../checks/promises/promises.md), with 700 faults and 71 million records: **82 held, 2 were broken, and 4 were not checked.**
No run lost an acknowledged record, got a result wrong, or showed a partial, old or rolled-back epoch.
"Held" means that no counter-example came up in the part of the promise that the checker tries.

## What broke

**P36: workers that limped on a sound machine were never left out.** One machine's two workers were stopped for 300 ms and run for 1. The lag grew for as long as that lasted:
to 62 s in `limping-workers --seed 430`, whose fault then took 130 s, and to 120 s with seed 431. The status named the slow workers all along.
The rule for starved workers (`coordinator/loads.rs`) wanted them to be at work for over half of the time, and counted only the time in operators. They reported 0 to 46%.
`7aff335` mends this: see [below](#on-later-code).

**P36: a zone of two machines that lost the other zones' stores stopped all commits for over a minute. Not mended when this was written.** A firewall dropped the stores' port, on ten machines in five zones.
Readings waited 65 s in `whole-zones --seed 418`, 72 s in `zone-stores --seed 440`, and 92 s with seed 438, where only the end of the fault ended the wait.
If both machines are stuck in the same checkpoint they go together, and the wait is 16 to 29 s. Otherwise they are found one by one, and each round can take from 20 s to a minute.
From reading `look_at_checkpoint`: a worker that still takes a step now and then restarts the wait, and the time up to its last step is taken for the time that the other workers needed. That raises the limit to 30 s.
During the longest wait the status said that the job was "catching up", which no rule of the judge catches.

**P88: the watermark in the status went back after a recovery. Not mended when this was written.** It did so once in `q5 --seed 420`, and twice in `given-up --seed 439`.
The status and the metrics show the workers' watermark, which moves at the barrier. If that checkpoint is given up, the next generation shows the older one. All windows and rejects were right.

## What held this time

The seeds that broke a promise in [the last check](promises-after-second-fixes.md) all passed: `postgres` 327, `firewalls` 12, `slow` 15 and `expiry` 19.
So did the three that it had left out: `careless` 42, `cuts` 30 and `slow` 39. `bookmarks`, `limps` and `shares` ran to their ends unchanged.

Apart from the two faults above, the longest waits came with checkpoints of 10 s, or with a machine that reaches some stores: 43 s for one that cannot reach PostgreSQL, 40 s for one that reaches two stores, and 38 s for one that reaches no other.

P51 and P52 held at 100,000 readings a second, with a worst lag of 5.4 s of 10. Those two runs were side by side on eight cores. The full load was not tried.
P6, P23, P32 and P43 were not checked, and rest on [the same tests as before](promises-after-second-fixes.md#not-checked).

## What is new in the checker

Eleven scenarios, which [its README](../checks/promises/README.md) lists, and the option `--interval`. No rule of the judge was changed.
In the runs with seeds 436 and 437, `zone-stores` still cut both machines at once, at 2,000 readings a second.

## On later code

Five more runs, which are not in the counts, were of `8a26281`, and broke no promise. In `limping-workers` with seeds 430 and 431, three minutes of the fault now cost waits of 8 and 9 s.
In `limps --seed 402` the workers cost 8 s, where they had cost 51, and the broker 19 s. The other two were `alike --seed 413` and `crashes --seed 445 --meters 50000`.

## The runs

Up to seven clusters, and mostly five, shared 8 cores of a busy computer with 32, whose load average is given for the start and the end of each run. Each was made once, and none is left out.
The wait is the longest through which enough was alive, in seconds.

| run | options | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- | --- |
| alike-413 |  | 130 to 125 | 4 | 677,498 | 2 |  |
| bookmarks-401 |  | 18 to 131 | 20 | 389,998 | 3 |  |
| calm-443 |  | 114 to 148 | 0 | 4,972,498 |  |  |
| careless-17 |  | 169 to 131 | 14 | 962,998 | 3 |  |
| careless-secured-42 |  | 185 to 156 | 14 | 1,153,998 | 6 |  |
| changes-secured-29 |  | 119 to 125 | 24 | 1,717,498 | 6 |  |
| crashes-408 | `--meters 50000` | 168 to 118 | 23 | 1,433,498 | 6 |  |
| cuts-secured-30 |  | 160 to 151 | 12 | 2,981,998 | 7 |  |
| disks-421 |  | 125 to 121 | 6 | 197,498 | 5 |  |
| expiry-19 |  | 117 to 163 | 50 | not audited | 4 |  |
| firewalls-12 |  | 30 to 96 | 8 | 2,264,998 | 20 |  |
| firewalls-411 | `--interval 10 --meters 50000` | 112 to 130 | 8 | 1,366,998 | 38 |  |
| firewalls-secured-41 |  | 131 to 114 | 8 | 2,326,998 | 21 |  |
| flapping-25 |  | 125 to 172 | 8 | 3,363,998 | 9 |  |
| given-up-439 |  | 130 to 154 | 16 | 11,924 | 2 | P88 |
| growth-426 |  | 169 to 122 | 7 | not audited | 4 |  |
| hindered-changes-415 |  | 133 to 186 | 5 | 1,261,498 | 25 |  |
| history-423 |  | 113 to 185 | 52 | 1,002,998 | 4 |  |
| hostile-40 |  | 118 to 157 | 6 | 1,604,498 | 5 |  |
| kafka-404 |  | 113 to 133 | 19 | 75,640 | 14 |  |
| lasting-417 |  | 158 to 134 | 3 | 1,879,498 | 28 |  |
| limping-workers-430 |  | 90 to 130 | 1 | 1,581,998 | 62 | P36 |
| limping-workers-431 |  | 121 to 133 | 1 | 2,070,498 | 120 | P36 |
| limps-402 |  | 22 to 119 | 2 | 1,789,498 | 51 |  |
| no-new-connections-412 | `--meters 50000` | 128 to 131 | 14 | 1,468,498 | 25 |  |
| no-new-connections-433 | `--interval 10 --meters 30000` | 163 to 113 | 14 | 926,498 | 34 |  |
| one-way-410 | `--meters 50000` | 119 to 128 | 8 | 1,200,998 | 20 |  |
| one-way-secured-434 | `--interval 10 --meters 30000` | 157 to 115 | 8 | 853,498 | 32 |  |
| poison-419 |  | 148 to 163 | 3 | 8,580 | 3 |  |
| postgres-327 |  | 131 to 113 | 23 | 30,500 | 14 |  |
| postgres-416 | `--interval 10` | 172 to 148 | 22 | 61,260 | 43 |  |
| q5-420 |  | 134 to 88 | 27 | 19,104 | 4 | P88 |
| rot-425 |  | 187 to 114 | 12 | 870,998 | 4 |  |
| s3-405 |  | 130 to 119 | 29 | 36,400 | 16 |  |
| s3-435 | `--interval 10` | 114 to 163 | 26 | 69,380 | 25 |  |
| shares-403 |  | 26 to 90 | 4 | 547,998 | 5 |  |
| short-limps-432 |  | 215 to 158 | 2 | 2,351,998 | 8 |  |
| skew-444 |  | 108 to 146 | 0 | 4,537,498 |  |  |
| slow-15 |  | 96 to 121 | 10 | 2,733,998 | 14 |  |
| slow-39 |  | 163 to 169 | 10 | 2,647,998 | 14 |  |
| slow-processes-18 |  | 36 to 112 | 6 | 2,762,998 | 45 |  |
| slow-processes-414 | `--interval 10 --meters 50000` | 131 to 215 | 6 | 1,365,998 | 20 |  |
| storm-409 |  | 169 to 125 | 52 | 2,124,998 | 13 |  |
| stuck-24 |  | 125 to 168 | 8 | 2,519,998 | 7 |  |
| three-424 | `--meters 50000` | 129 to 154 | 8 | 362,998 | 2 |  |
| two-stores-442 |  | 226 to 108 | 4 | 1,434,498 | 40 |  |
| upgrades-407 |  | 186 to 169 | 8 | 727,998 | 6 |  |
| whole-zones-418 |  | 125 to 125 | 6 | 1,286,998 | 65 | P36 |
| within-422 | `--meters 50000` | 115 to 160 | 19 | 999,498 | 5 |  |
| zone-stores-436 |  | 89 to 117 | 2 | 235,998 | 18 |  |
| zone-stores-437 | `--interval 10` | 88 to 129 | 2 | 322,998 | 29 |  |
| zone-stores-438 | `--meters 50000` | 117 to 226 | 2 | 989,998 | 92 | P36 |
| zone-stores-440 | `--meters 50000` | 163 to 187 | 2 | 1,004,498 | 72 | P36 |
| zones-406 | `--meters 50000` | 132 to 169 | 52 | 1,602,998 | 8 |  |

## After the next batch of fixes

18 runs of `52f8450`, with 232 faults and 28 million records: **73 promises held, 1 was broken, and 14 were not checked.** No run lost an acknowledged record or got a result wrong.
The checker was not changed. There was no time for `crashes` and `kafka`. P6, P9, P23, P32, P41, P43, P50, P51, P52, P55, P59, P64, P83 and P84 were not checked.

**The three mends hold.**

- A zone without the others' stores: `zone-stores` 438 and 440 and `whole-zones` 418 waited 49, 45 and 44 s, where they had waited 92, 72 and 65.
  The runs named `wall-` are [further attacks](bugs/zone-behind-a-firewall.md), and are not among the checker's scenarios.
- `longer-runs`, which is not among them either, stops one machine's workers for 900 ms and runs them for 25, for 150 s, at 100,000 readings a second.
  The machine was left out after 13 s, and the longest wait was 7 s, where it had been 135.
- In `given-up` 439 the watermark did not go back.

**P67 broke: a new coordinator forgets the lag while a broker does not answer. Not mended when this was written.** In `whole-zones --seed 418` the coordinator changed while a zone's brokers were behind a firewall.
The reported lag fell from 21 s to 2, and the status once said "Output is on time" while a partition had waited for 24 s.
From reading: `Freshness::recall` leaves `next_mark_ms` at the time of the takeover. If the sources never say where they end, the first commit counts all input up to then as covered.
It repeats on five machines with checkpoints of 5 s: drop the packets from other machines to one broker's port, and kill the coordinator 16 s later. Without the kill, no promise broke. Those two runs are not in the counts.

Up to four clusters shared 8 cores of a busy computer. Each run was made once, but a first start of `longer-runs` was stopped for want of disk space, and was not judged.

| run | options | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- | --- |
| careless-507 |  | 107 to 87 | 14 | 955,998 | 3 |  |
| disks-508 |  | 107 to 89 | 6 | 195,998 | 5 |  |
| given-up-439 |  | 57 to 83 | 16 | 11,564 | 2 |  |
| growth-515 |  | 52 to 26 | 7 | not audited | 3 |  |
| history-511 |  | 79 to 37 | 56 | 997,498 | 5 |  |
| hostile-516 |  | 78 to 52 | 6 | 1,495,998 | 3 |  |
| longer-runs-4 |  | 20 to 36 | 1 | 16,710,998 | 7 |  |
| postgres-512 |  | 121 to 87 | 23 | 29,280 | 24 |  |
| s3-514 |  | 63 to 26 | 28 | 46,060 | 16 |  |
| storm-505 |  | 120 to 121 | 50 | 1,758,498 | 5 |  |
| upgrades-509 |  | 65 to 39 | 8 | 458,998 | 3 |  |
| wall-brokers-520 |  | 81 to 79 | 1 | 638,998 | 22 |  |
| wall-own-501 |  | 120 to 100 | 2 | 717,498 | 39 |  |
| wall-rare-504 |  | 87 to 65 | 2 | 924,498 | 48 |  |
| wall-three-502 |  | 100 to 81 | 2 | 714,498 | 39 |  |
| whole-zones-418 |  | 50 to 107 | 6 | 1,320,998 | 44 | P67 |
| zone-stores-438 |  | 39 to 120 | 2 | 782,498 | 49 |  |
| zone-stores-440 |  | 45 to 120 | 2 | 745,498 | 45 |  |
