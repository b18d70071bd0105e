# Results after the first fixes

Of the 88 [promises](../checks/promises/promises.md), **73 held, 2 were broken, and 13 were not checked.** One of the broken, P45, was the checker's mistake.
30 runs had 635 faults, 42 million audited records, 898,191 other sends and 170,254 recorded reads.
No run lost an acknowledged record, got a bill wrong, or showed a partial, old or rolled-back epoch.

Of the eight that [broke at 3655775](promises-at-3655775.md), P18, P27, P36, P53, P57, P68 and P82 now held, on seeds that had broken them. P67 is mended only in part.
"Held" means that no counter-example came up in the part of the promise that the checker tries. The earlier table's notes on how small that part is still apply.

The code changed meanwhile, so each run names its commit:

- `d0bf60f` has the fixes of [the known bugs](bugs/README.md), but not those of D1 to D7.
- `114dce1` is that with D1 to D7, as they were before they were rebased and became `f8355ef`.
- `b684e00` adds the mending that followed the first attacks on the fixes, and billing's tables that spill. It had only three runs.

Eight later runs, on `6862338`, are [at the end](#on-the-last-code), and not in these counts.

## What broke

**P67, in `expiry --seed 34 --secured`. Still open.** The operator's computer heard only two of five voters, and for two answers `weir status` said "Nothing can be written or read", while
clients wrote and read. It is what [E10](bugs/E10-leader-out-of-reach.md) left, and the same seed broke it before. One of the two voters was the leader, but `Status::gather` asks for the catalog
only if most voters answer it. Asking also when one says that it leads would mend this case. Where no leader is in reach, the sentence would have to say that it does not know. Neither was tried.

**P45, in `crashes --seed 101 --secured`. The checker was wrong.** It found two pre-committed transactions. But all five consoles had said 0 in the seconds before, and did so again within 2 s:
it was an ordinary commit under way. The least of three looks was meant to count, but they were 0.3 s apart, and a console serves one page for a second. They are now 1.1 s apart.
A transaction that is left over shows in every look, as before. The run stays in the table as it was judged.

## Changes to the checker

- **`growth` is new.** A topic grows under a retention of 15 s while all coordinators or workers are paused, and then to 4,096 and 40,000 partitions. On 3655775 it shows A1 (seed 113: three acknowledged
  records expired unread) and A2 (seed 109: the last partition was never read). Its first two versions could not show A1, and `growth-107` and `growth-secured-109` ran those: in the first a restart ended
  the pause too early, and under load unread input stops all retention. So it now also grows the topic before the load.
- **`rot` is new.** It flips one bit in the name of a bookmark or a copy, and in the journals of three voters in turn before all restart. On 3655775 the first bit halts the cluster (A11, seed 108),
  so that run was ended there, and the part for A13 was not seen to fail.
- **`hostile` counted each answer to a batch that expands, which has since been undone.** It demands that a flood was answered at all, but counted only whole passes over a broker's partitions. In the first `hostile-40` none finished in 15 s,
  which ended the run. In the second, on as busy a computer, eight batches were answered. The flood and the limit on lag are unchanged.
- The three looks of P45, above.

## Not checked

P51 and P52 need a quiet computer, so `calm`, `skew` and `full` were not run. P6, P9, P23, P32, P43 and P83 to P88 are beyond the checker, as before.

## The verdicts

| promise | verdict | checks | held in | broken in |
| --- | --- | --- | --- | --- |
| P1 | held | 144 | 24 runs |  |
| P2 | held | 48 | 24 runs |  |
| P3 | held | 19,412 | 30 runs |  |
| P4 | held | 24 | 24 runs |  |
| P5 | held | 8,281 | 25 runs |  |
| P6 | not checked |  |  |  |
| P7 | held | 4 | history-104, history-secured-114 |  |
| P8 | held | 33 | 18 runs |  |
| P9 | not checked |  |  |  |
| P10 | held | 19,412 | 30 runs |  |
| P11 | held | 6,378 | 30 runs |  |
| P12 | held | 162,706 | 30 runs |  |
| P13 | held | 4,467 | 30 runs |  |
| P14 | held | 96,943 | 30 runs |  |
| P15 | held | 72,956 | 30 runs |  |
| P16 | held | 1,131 | 5 runs |  |
| P17 | held | 19,038 | 30 runs |  |
| P18 | held | 456 | 30 runs |  |
| P19 | held | 2,561 | 29 runs |  |
| P20 | held | 917 | 21 runs |  |
| P21 | held | 710,394 | 25 runs |  |
| P22 | held | 9 | 9 runs |  |
| P23 | not checked |  |  |  |
| P24 | held | 1,242,984 | 25 runs |  |
| P25 | held | 31,077 | 29 runs |  |
| P26 | held | 1,523,537 | 30 runs |  |
| P27 | held | 247,820 | 30 runs |  |
| P28 | held | 96 | 24 runs |  |
| P29 | held | 6,571 | 30 runs |  |
| P30 | held | 232 | 29 runs |  |
| P31 | held | 62,195 | 5 runs |  |
| P32 | not checked |  |  |  |
| P33 | held | 25 | 5 runs |  |
| P34 | held | 272 | 29 runs |  |
| P35 | held | 44 | 11 runs |  |
| P36 | held | 102 | 14 runs |  |
| P37 | held | 63 | 11 runs |  |
| P38 | held | 25 | rot-108, within-26, disks-103, within-118 |  |
| P39 | held | 53 | 13 runs |  |
| P40 | held | 4 | disks-103 |  |
| P41 | held | 8 | within-26, within-118 |  |
| P42 | held | 27 | 11 runs |  |
| P43 | not checked |  |  |  |
| P44 | held | 29 | 29 runs |  |
| P45 | **broken** | 87 | 28 runs | crashes-secured-101 |
| P46 | held | 12 | 12 runs |  |
| P47 | held | 8 | careless-17 |  |
| P48 | held | 4 | careless-17 |  |
| P49 | held | 5 | careless-17 |  |
| P50 | held | 18 | three-secured-105, one-106 |  |
| P51 | not checked |  |  |  |
| P52 | not checked |  |  |  |
| P53 | held | 42 | 13 runs |  |
| P54 | held | 29 | 29 runs |  |
| P55 | held | 6 | slow-15 |  |
| P56 | held | 34 | 8 runs |  |
| P57 | held | 17 | upgrades-secured-102, changes-secured-29, upgrades-115 |  |
| P58 | held | 20 | upgrades-secured-102, changes-secured-29, upgrades-115 |  |
| P59 | held | 5 | changes-secured-29 |  |
| P60 | held | 3 | upgrades-secured-102, changes-secured-29, upgrades-115 |  |
| P61 | held | 6 | upgrades-secured-102, upgrades-115 |  |
| P62 | held | 6 | upgrades-secured-102, upgrades-115 |  |
| P63 | held | 2,052 | 30 runs |  |
| P64 | held | 3 | changes-secured-29 |  |
| P65 | held | 3 | careless-17 |  |
| P66 | held | 2,206 | 29 runs |  |
| P67 | **broken** | 446 | 15 runs | expiry-secured-34 |
| P68 | held | 232 | 9 runs |  |
| P69 | held | 22,530 | 30 runs |  |
| P70 | held | 2,764 | 29 runs |  |
| P71 | held | 467 | 19 runs |  |
| P72 | held | 9,012 | 30 runs |  |
| P73 | held | 4,050 | 11 runs |  |
| P74 | held | 3,418 | 11 runs |  |
| P75 | held | 4,581 | 30 runs |  |
| P76 | held | 1 | hostile-40 |  |
| P77 | held | 2 | hostile-40 |  |
| P78 | held | 19 | 19 runs |  |
| P79 | held | 1,982 | 19 runs |  |
| P80 | held | 9,590 | 30 runs |  |
| P81 | held | 4,647 | 30 runs |  |
| P82 | held | 8 | hostile-40 (unfinished), hostile-40 |  |
| P83 | not checked |  |  |  |
| P84 | not checked |  |  |  |
| P85 | not checked |  |  |  |
| P86 | not checked |  |  |  |
| P87 | not checked |  |  |  |
| P88 | not checked |  |  |  |

## The runs

Up to six clusters shared six or ten cores of a computer with 32, whose load average is given for the start and the end of each run. Each was made once, and none is left out, apart from those on 3655775.
The wait is the longest through which enough was alive, in seconds.

| run | commit | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- | --- |
| careless-17 | d0bf60f | 103 to 212 | 14 | 1,023,498 | 6 |  |
| changes-secured-29 | 114dce1 | 126 to 174 | 24 | 3,028,998 | 6 |  |
| crashes-secured-101 | d0bf60f | 103 to 119 | 23 | 2,838,998 | 7 | P45 |
| crashes-secured-117 | 114dce1 | 161 to 76 | 23 | 2,578,998 | 6 |  |
| cuts-11 | 114dce1 | 126 to 175 | 12 | 2,891,498 | 6 |  |
| disks-103 | d0bf60f | 119 to 133 | 6 | 195,998 | 5 |  |
| expiry-19 | d0bf60f | 103 to 136 | 54 | not audited | 6 |  |
| expiry-secured-34 | d0bf60f | 136 to 126 | 62 | not audited | 6 | P67 |
| firewalls-12 | 114dce1 | 126 to 162 | 8 | 2,211,998 | 21 |  |
| flapping-25 | 114dce1 | 126 to 162 | 8 | 2,707,498 | 7 |  |
| growth-107 | d0bf60f | 103 to 193 | 5 | not audited | 5 |  |
| growth-113 | 114dce1 | 186 to 225 | 7 | not audited | 6 |  |
| growth-secured-109 | d0bf60f | 133 to 140 | 5 | not audited | 3 |  |
| history-104 | d0bf60f | 131 to 140 | 53 | 932,998 | 4 |  |
| history-secured-114 | b684e00 | 67 to 71 | 56 | 1,021,998 | 4 |  |
| hostile-40 (unfinished) | d0bf60f | 117 to 113 | 4 | not audited | 3 |  |
| hostile-40 | 114dce1 | 174 to 197 | 6 | 1,663,998 | 6 |  |
| one-106 | d0bf60f | 136 to 129 | 8 | 698,498 | 3 |  |
| rot-108 | d0bf60f | 193 to 160 | 12 | 866,498 | 4 |  |
| slow-15 | 114dce1 | 126 to 186 | 10 | 2,797,498 | 10 |  |
| slow-processes-110 | 114dce1 | 162 to 220 | 6 | 2,261,998 | 17 |  |
| storm-116 | b684e00 | 67 to 71 | 53 | 1,811,498 | 6 |  |
| storm-31 | d0bf60f | 102 to 131 | 49 | 2,370,498 | 9 |  |
| stuck-112 | 114dce1 | 175 to 197 | 8 | 1,955,998 | 6 |  |
| three-secured-105 | d0bf60f | 136 to 129 | 8 | 692,498 | 3 |  |
| upgrades-115 | b684e00 | 67 to 65 | 8 | 663,498 | 4 |  |
| upgrades-secured-102 | d0bf60f | 160 to 136 | 8 | 558,998 | 5 |  |
| within-118 | 114dce1 | 161 to 70 | 18 | 1,912,998 | 5 |  |
| within-26 | d0bf60f | 212 to 136 | 15 | 1,872,498 | 6 |  |
| zones-secured-111 | 114dce1 | 162 to 172 | 62 | 2,688,998 | 10 |  |

## On the last code

Eight runs on `6862338` had 199 faults and 9.7 million audited records. **63 promises held, none was broken, and 25 were not checked.**
Four clusters shared twelve cores. Each run was made once, and none is left out. `crashes` was not run, for lack of time, and only `hostile` was secured.

| run | commit | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- | --- |
| careless-203 | 6862338 | 72 to 66 | 14 | 943,998 | 3 |  |
| disks-202 | 6862338 | 19 to 76 | 6 | 199,498 | 7 |  |
| expiry-204 | 6862338 | 73 to 37 | 55 | not audited | 13 |  |
| firewalls-12 | 6862338 | 19 to 68 | 8 | 2,448,498 | 46 |  |
| hostile-40 | 6862338 | 19 to 72 | 6 | 1,538,998 | 4 |  |
| rot-201 | 6862338 | 19 to 73 | 12 | 858,998 | 2 |  |
| storm-205 | 6862338 | 68 to 20 | 55 | 1,913,998 | 4 |  |
| storm-207 | 6862338 | 76 to 55 | 43 | 1,764,998 | 9 |  |

- **`hostile-40` ran the checker as it first was**, and finished 1,431 whole passes of the batches that expand. So the weaker count is undone. Its flood of large commits got only one answer, so that guard may end a run on a busy computer.
- **`firewalls-12` waited 46 s**, while one machine's store ports were cut. That is within the promised minute, but the same seed's longest wait was 21 s on `114dce1`. The cause was not looked for.
- P67 held, but the seed that broke it was not run again, and that case is still open.
