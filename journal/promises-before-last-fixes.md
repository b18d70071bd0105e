# Results before the last fixes

49 runs of `fd97fd8a` judged the 88 [promises](../checks/promises/promises.md), with 669 faults and 56 million records: **85 held, the judge called 3 broken, and none was left unchecked.**
One of the three is a bug. The other two seem to come from how the runs were made.
No run lost an acknowledged record, got a result wrong, or showed a partial, old or rolled-back epoch.
"Held" means that no counter-example came up in the part of the promise that the checker tries. No rule of the judge was changed.

## What broke

**P67: a new coordinator said "Output is on time" until it had read the diary.** In `whole-zones --seed 600` one status said so, between two that gave a lag of 42 and 43 s.
It repeats on three machines: pause the workers, delay every link by 50 ms, and kill the coordinator ten times. 34 of 485 answers were then wrong. Without the kills none of 443 was, and without the delay none of 624.
"Let a new coordinator read the diary before it reports" is [the fix](bugs/successor-forgets-the-lag.md). These runs came before it. On `e14e6bef`, which has it, none of 669 answers was wrong.

**P82: during two floods of `hostile --seed 600`, the waits were 5.1 and 4.9 s, where 4 are allowed.** The run then ended early, since no attacker in the last flood finished a pass.
That scenario judges lag and must run alone, but shared its cores with up to six other clusters. So it was run once more, alone and with seed 601, and the longest wait was 2.4 s. That suggests the load was the cause, and does not prove it.

**P46: in `overflow-energy` the judge found panics in the workers' logs,** and it counts each as a crash. They are how billing stops at an overflow, as P6 demands.
The worker catches the panic and reports it, and no supervisor had to start one again.

## Four promises that had never been checked from outside

All four held. These scenarios use the checker's cluster and judge, but are not in the repository.

| promise | run | what was done | what was seen |
| --- | --- | --- | --- |
| P6 | `overflow-` | A copy of billing imported a bill one reading short of its limit, and was upgraded to the unchanged `weir`. The limits were 2^63 − 1 of energy, and 38 digits of charge with either sign | The total that just fits was committed. The next reading stopped the job, and the status said why. Bill and offset stayed, also after all machines were killed |
| P23 | `power-cuts` | Each machine had its own ext4 on a loop device. 13 times all running machines' file systems were shut down without a flush: ten times just after an acknowledgement, three of those with a machine down, and three times during the restart | Each of those ten records was on three disks, and the auditor missed nothing. All 62 files that were written without a sync, as a control, were lost |
| P32 | `idle-day` | A preloaded library let the one voter skip its idle waits, so that its day passed in four minutes | Retries after 1, 12 and 23.8 hours got their old offsets, and one after 24.5 got `UNKNOWN_PRODUCER_ID`. librdkafka carried on by itself, with each record once |
| P43 | `long-call` | A copy of billing computed for 180 s in one call, under load | The status named the call. There was no recovery, and the totals were right |

The writing of two copies, in P23, was not tried.

## What else held

The longest waits came with a zone behind a firewall: 46 s without the others' stores, and 43 s without their brokers.
P51 and P52 held at 100,000 and 70,000 readings a second, with a worst lag of 5.6 s of 10. `full`, `lasting`, `limps` and `short-limps` were not run.

## The runs

Up to eight clusters, and mostly six, shared 9 cores of a busy computer with 32, whose load average is given for the start and the end of each run. Those with seed 601 ran one at a time.
Each was made once, and none is left out. The wait is the longest through which enough was alive, in seconds.

| run | options | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- | --- |
| alike-600 |  | 159 to 162 | 4 | 676,498 | 3 |  |
| bookmarks-600 |  | 158 to 156 | 20 | 410,498 | 7 |  |
| calm-601 |  | 41 to 93 | 0 | 4,794,498 | 5 |  |
| careless-600 |  | 149 to 153 | 14 | 1,081,998 | 8 |  |
| changes-600 |  | 203 to 173 | 24 | 2,368,998 | 10 |  |
| crashes-600 |  | 8 to 143 | 23 | 3,253,998 | 8 |  |
| cuts-secured-600 |  | 199 to 158 | 12 | 3,141,998 | 9 |  |
| disks-600 |  | 173 to 177 | 6 | 207,998 | 8 |  |
| expiry-600 |  | 172 to 142 | 49 | not audited | 12 |  |
| firewalls-600 |  | 230 to 165 | 8 | 2,336,998 | 32 |  |
| flapping-600 |  | 143 to 210 | 8 | 2,663,998 | 8 |  |
| given-up-600 |  | 179 to 197 | 16 | 11,384 | 2 |  |
| growth-600 |  | 152 to 172 | 7 | not audited | 4 |  |
| hindered-changes-600 |  | 153 to 115 | 5 | 1,364,498 | 22 |  |
| history-600 |  | 173 to 183 | 53 | 1,155,998 | 8 |  |
| hostile-600 |  | 202 to 159 | 4 | not audited | 8 | P82, not finished |
| hostile-601 |  | 70 to 41 | 6 | 1,532,998 | 2 |  |
| idle-day-691 |  | not noted | 0 | not audited | 0 |  |
| kafka-600 |  | 8 to 194 | 18 | 91,560 | 6 |  |
| limping-workers-600 |  | 156 to 129 | 1 | 2,125,498 | 12 |  |
| long-call-600 |  | 194 to 150 | 1 | 39,301 | 2 |  |
| no-new-connections-600 | `--meters 50000` | 186 to 106 | 14 | 1,182,498 | 28 |  |
| one-600 |  | 119 to 74 | 8 | 659,498 | 3 |  |
| one-way-600 | `--meters 50000` | 148 to 114 | 8 | 1,246,998 | 21 |  |
| overflow-charge-600 |  | 210 to 180 | 3 | not audited | 0 |  |
| overflow-energy-600 |  | 195 to 199 | 3 | not audited | 0 | P46 |
| overflow-refund-690 |  | not noted | 3 | not audited | 0 |  |
| poison-600 |  | 194 to 151 | 3 | 9,080 | 2 |  |
| postgres-600 |  | 11 to 228 | 20 | 35,040 | 24 |  |
| power-cuts-600 |  | 194 to 150 | 16 | 284,498 | 7 |  |
| q11-600 |  | 129 to 81 | 26 | 23,884 | 3 |  |
| q4-600 |  | 127 to 83 | 26 | 22,424 | 4 |  |
| q5-600 |  | 191 to 156 | 26 | 22,344 | 5 |  |
| q8-600 |  | 142 to 112 | 26 | 22,664 | 4 |  |
| rot-600 |  | 159 to 148 | 12 | 870,498 | 4 |  |
| s3-600 |  | 180 to 211 | 23 | 51,020 | 18 |  |
| shares-600 |  | 176 to 123 | 4 | 684,498 | 6 |  |
| skew-601 |  | 93 to 100 | 0 | 4,584,498 | 6 |  |
| slow-600 |  | 191 to 195 | 10 | 2,694,498 | 13 |  |
| slow-processes-600 |  | 152 to 198 | 6 | 2,268,498 | 7 |  |
| storm-600 |  | 13 to 144 | 48 | 3,200,998 | 9 |  |
| stuck-600 |  | 141 to 203 | 8 | 1,915,998 | 6 |  |
| three-600 |  | 151 to 176 | 8 | 650,498 | 5 |  |
| two-stores-600 |  | 156 to 127 | 4 | 976,498 | 22 |  |
| upgrades-600 |  | 149 to 173 | 8 | 900,998 | 8 |  |
| whole-zones-600 |  | 17 to 152 | 6 | 1,300,498 | 43 | P67 |
| within-600 |  | 147 to 166 | 18 | 2,102,498 | 8 |  |
| zone-stores-600 |  | 17 to 197 | 2 | 897,498 | 46 |  |
| zones-600 |  | 165 to 147 | 51 | 2,352,498 | 6 |  |
