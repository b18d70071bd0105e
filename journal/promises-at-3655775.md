# Results at commit 3655775

Of the 88 [promises](../checks/promises/promises.md), **69 held, 8 were broken, and 11 were not checked.** 35 runs, 12 of them secured, had 614 faults, 89 million audited records, 1.2 million other sends and 200,178 recorded reads.
No run lost an acknowledged record, got a bill wrong, or showed a partial, old or rolled-back epoch.

The [bugs that were known then](bugs/README.md) break many that held here: counted together, 53 of the 88.
"Held" means that no counter-example came up in the part of the promise that the checker tries. The notes say where that part is small.
Up to three clusters shared six cores of a busy computer. Each run but `full-38` was made once, and none is left out, apart from one trial of the checker itself.

| promise | verdict | checks | held in | broken in | notes |
| --- | --- | --- | --- | --- | --- |
| P1 | held | 198 | 33 runs |  |  |
| P2 | held | 66 | 33 runs |  |  |
| P3 | held | 21,948 | all runs |  |  |
| P4 | held | 33 | 33 runs |  |  |
| P5 | held | 10,409 | 33 runs |  |  |
| P6 | not checked | |  |  | needs 92 billion readings |
| P7 | held | 2 | history-23 |  | made-up history of 3 days, in two parts |
| P8 | held | 27 | 19 runs |  | as far as clients see, with at most 23 workers under faults |
| P9 | not checked | |  |  | no run takes the input away |
| P10 | held | 21,948 | all runs |  |  |
| P11 | held | 6,810 | all runs |  |  |
| P12 | held | 191,371 | all runs |  |  |
| P13 | held | 4,615 | all runs |  |  |
| P14 | held | 107,609 | all runs |  |  |
| P15 | held | 84,224 | all runs |  |  |
| P16 | held | 355 | expiry-19, expiry-secured-34 |  |  |
| P17 | held | 21,128 | all runs |  |  |
| P18 | **broken** | 517 |  | all runs | only queries of the catalog. Other SQL is barely tried |
| P19 | held | 2,636 | all runs |  | six errors, and no internal error for an honest query |
| P20 | held | 1,436 | 26 runs |  |  |
| P21 | held | 1,051,119 | 34 runs |  |  |
| P22 | held | 11 | 11 runs |  |  |
| P23 | not checked | |  |  | a killed process leaves the page cache |
| P24 | held | 1,856,602 | 34 runs |  |  |
| P25 | held | 41,791 | all runs |  |  |
| P26 | held | 1,813,318 | all runs |  |  |
| P27 | **broken** | 296,720 | 33 runs | expiry-19, flapping-25 | an old commit lands after newer ones |
| P28 | held | 132 | 33 runs |  |  |
| P29 | held | 11,422 | all runs |  |  |
| P30 | held | 280 | all runs |  | seven kinds of bad input |
| P31 | held | 20,900 | expiry-19, expiry-secured-34 |  | retention and the job's hold, not other holds |
| P32 | not checked | |  |  | needs a day |
| P33 | held | 1 | expiry-secured-34 |  |  |
| P34 | held | 266 | all runs |  | also has the evidence that the log is covered in the end, in every run |
| P35 | held | 56 | 13 runs |  |  |
| P36 | **broken** | 123 | 19 runs | firewalls-12, firewalls-secured-41 | a blocked store port, a blocked broker port, lost large packets. Plain partial cuts, loss and limping held |
| P37 | held | 69 | 13 runs |  |  |
| P38 | held | 8 | disks-20, within-26 |  | a real full disk and corrupted files; a slow and a stuck disk only through `WEIR_FAULTS`, for 15 s |
| P39 | held | 61 | 18 runs |  |  |
| P40 | held | 4 | disks-20 |  |  |
| P41 | held | 4 | within-26 |  | through `WEIR_FAULTS`, on an open cluster |
| P42 | held | 21 | 9 runs |  |  |
| P43 | not checked | |  |  | needs a job of its own |
| P44 | held | 35 | all runs |  |  |
| P45 | held | 105 | all runs |  |  |
| P46 | held | 12 | 12 runs |  | a query's own process panics in every run, and its client gets `54000` |
| P47 | held | 16 | careless-17, careless-secured-42 |  |  |
| P48 | held | 8 | careless-17, careless-secured-42 |  | one schedule |
| P49 | held | 10 | careless-17, careless-secured-42 |  |  |
| P50 | held | 18 | one-27, three-28 |  |  |
| P51 | held | 2 | calm-36, and `full-38` once the checker was mended |  | 10.6 s of 20, at 400,000 readings a second with 120 workers. See below. No run had large state |
| P52 | held | 1 | skew-37 |  | 100,000 readings a second, 64 workers |
| P53 | **broken** | 60 | 13 runs | slow-15 | three mended suspects shield a fourth machine |
| P54 | held | 35 | all runs |  | judged only at the end of a run. One return took 232 s |
| P55 | held | 23 | slow-15, slow-39, slow-secured-44 |  | five machines at 8 Mbit/s |
| P56 | held | 39 | changes-13, changes-secured-29, upgrades-21, upgrades-secured-43 |  |  |
| P57 | **broken** | 28 | changes-13, upgrades-21, upgrades-secured-43 | changes-secured-29 | `weir rescale` had not returned after 240 s, and the change finished 3 s later |
| P58 | held | 29 | changes-13, changes-secured-29, upgrades-21, upgrades-secured-43 |  |  |
| P59 | held | 12 | changes-13, changes-secured-29 |  | not the refusals |
| P60 | held | 4 | changes-13, changes-secured-29, upgrades-21, upgrades-secured-43 |  |  |
| P61 | held | 6 | upgrades-21, upgrades-secured-43 |  | not changes of a state's types |
| P62 | held | 6 | upgrades-21, upgrades-secured-43 |  |  |
| P63 | held | 2,586 | all runs |  |  |
| P64 | held | 6 | changes-13, changes-secured-29 |  | not the export |
| P65 | held | 6 | careless-17, careless-secured-42 |  | not format versions |
| P66 | held | 2,686 | 34 runs |  |  |
| P67 | **broken** | 1,171 | 17 runs | cuts-11, cuts-secured-30, expiry-secured-34, storm-31 | with only m4 cut from the clients, it said that nothing could be written while 339 writes succeeded |
| P68 | **broken** | 369 | disks-20, slow-processes-32 | careless-17, careless-secured-42, cuts-11, cuts-secured-30, firewalls-12, firewalls-secured-41, flapping-25, slow-15, slow-39, within-26, slow-secured-44 | blames a mended machine, and calls a deleted folder a full disk |
| P69 | held | 27,271 | all runs |  |  |
| P70 | held | 2,257 | all runs |  |  |
| P71 | held | 1,332 | 20 runs |  |  |
| P72 | held | 11,277 | all runs |  |  |
| P73 | held | 6,130 | 12 runs |  |  |
| P74 | held | 4,841 | 11 runs |  | `crashes-secured-14` is left out: see below |
| P75 | held | 5,232 | all runs |  |  |
| P76 | held | 2 | hostile-35, hostile-40 |  |  |
| P77 | held | 4 | hostile-35, hostile-40 |  |  |
| P78 | held | 23 | 23 runs |  |  |
| P79 | held | 2,140 | 23 runs |  | only changes through the console |
| P80 | held | 11,956 | all runs |  |  |
| P81 | held | 5,311 | all runs |  |  |
| P82 | **broken** | 8 | hostile-35 | hostile-40 | a flood of logins and queries made records wait 15.9 s, on cores shared with two other clusters. Four kinds of flood in all |
| P83 | not checked | |  |  | needs other clients' libraries |
| P84 | not checked | |  |  | no outside system, and only the billing job |
| P85 | not checked | |  |  | no outside system, and only the billing job |
| P86 | not checked | |  |  | no outside system, and only the billing job |
| P87 | not checked | |  |  | no outside system, and only the billing job |
| P88 | not checked | |  |  | no outside system, and only the billing job |

## The runs

A name is the scenario and its seed. `hostile` is always secured. The wait is the longest through which enough was alive, in seconds. P18 broke in every run.

| run | readings a second | faults | records | longest wait | also broken |
| --- | --- | --- | --- | --- | --- |
| calm-36 | 100,000 | 0 | 4,697,498 | 5 |  |
| careless-17 | 5,000 | 14 | 955,998 | 3 | P68 |
| careless-secured-42 | 5,000 | 14 | 967,498 | 4 | P68 |
| changes-13 | 10,000 | 13 | 2,894,498 | 6 |  |
| changes-secured-29 | 10,000 | 13 | 5,139,498 | 6 | P57 |
| crashes-33 | 10,000 | 23 | 2,667,998 | 5 |  |
| crashes-secured-14 | 10,000 | 23 | 2,941,998 | 8 |  |
| cuts-11 | 10,000 | 12 | 2,867,498 | 6 | P67 P68 |
| cuts-secured-30 | 10,000 | 12 | 2,756,998 | 6 | P67 P68 |
| disks-20 | 1,000 | 6 | 191,498 | 5 |  |
| expiry-19 | 10,000 | 54 | not audited | 6 | P27 |
| expiry-secured-34 | 10,000 | 62 | not audited | 7 | P67 |
| firewalls-12 | 10,000 | 8 | 4,388,498 | 94 | P36 P68 |
| firewalls-secured-41 | 10,000 | 8 | 4,030,998 | 88 | P36 P68 |
| flapping-25 | 10,000 | 8 | 2,676,998 | 6 | P27 P68 |
| full-38 | 400,000 | 0 | 14,448,498 | 11 | P51 |
| history-23 | 5,000 | 48 | 973,998 | 9 |  |
| hostile-35 | 10,000 | 6 | 1,511,998 | 2 |  |
| hostile-40 | 10,000 | 6 | 1,468,998 | 16 | P82 |
| one-27 | 10,000 | 8 | 605,998 | 2 |  |
| skew-37 | 100,000 | 0 | 4,484,498 | 5 |  |
| slow-15 | 10,000 | 10 | 2,814,498 | 41 | P53 P68 |
| slow-39 | 10,000 | 10 | 2,594,498 | 32 | P68 |
| slow-processes-18 | 10,000 | 6 | 2,238,498 | 24 |  |
| slow-processes-32 | 10,000 | 6 | 2,263,998 | 21 |  |
| storm-16 | 10,000 | 41 | 1,769,498 | 7 |  |
| storm-31 | 20,000 | 49 | 4,193,498 | 10 | P67 |
| stuck-24 | 10,000 | 8 | 1,963,498 | 6 |  |
| three-28 | 10,000 | 8 | 584,498 | 2 |  |
| upgrades-21 | 5,000 | 4 | 462,498 | 6 |  |
| upgrades-secured-43 | 5,000 | 4 | 554,998 | 5 |  |
| within-26 | 10,000 | 17 | 1,887,498 | 6 | P68 |
| zones-secured-22 | 10,000 | 56 | 2,181,998 | 8 |  |
| slow-secured-44 | 10,000 | 10 | 2,537,498 | 23 | P68 |
| storm-secured-45 | 10,000 | 47 | 1,919,498 | 6 |  |

## What to bear in mind

- **`full-38` first failed through a fault of the checker.** Its worst lag was 22.9 s, of 20 promised, and its Java producers sent only 255,000 readings a second and fell 14.5 s behind.
  Two more runs on an idle computer had 23.1 s and 19.3 s, with the producers 14.2 s and 10.5 s behind. The second of those passed, which we did not count. In it, `top` showed their garbage collector's thread at 71% of a core, and that thread stops all others while it runs.
  With more memory and another collector, and the same seed and limits, they kept their schedule to 0.4 s, and the worst lag was 10.6 s. That is one run of 46 s. The table above has the first run, and `calm` and `skew` from before this change. An independent review found the changed test as strict.
- **`crashes-secured-14` tried forbidden things as `admin`,** who has all three rights, so `./check table` calls P74 broken there. That was the checker's mistake. Later runs use a user who may only administer.
- **The checker changed during the runs.** In `cuts-11` and `firewalls-12` a reader of transactions died of a bug of its own at the start, and the other nodes' went on. Faults are now held while output is late,
  which runs up to seed 26 did not do. All histories were judged again with the final rules. Three of those are narrower than at first: a query's panic counts only by the error that its client gets,
  the lag metric is excused after a new generation, and a sub-second outage after a crash of several machines, or in a small cluster, is no false alarm.
- **An independent review found those three rules too lax,** and one more exemption that hid the breach of P67. All were tightened, and every history was judged again.
- `hostile-40` ran beside two other clusters, and `hostile-35` alone.

## Can the judge fail?

`./check doctor` put 26 lies into the history of `history-23`, one at a time: a lost, doubled or reordered record, an old end, offset or epoch, half an epoch, an epoch rolled back or rewritten,
a stall, a status that says "well" while late, an intruder let in, and so on. Each was noticed, under the right promise. An empty history gives evidence for no promise.
