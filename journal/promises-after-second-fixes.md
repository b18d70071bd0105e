# Results after the second fixes

47 runs judged the 88 [promises](../checks/promises/promises.md), with 965 faults and 54 million records. No run lost an acknowledged record, got a result wrong, or showed a partial, old or rolled-back epoch.

| code | runs | held | broken | not checked |
| --- | --- | --- | --- | --- |
| `d977899` | 34 | 74 | 8, from four causes. One is the checker's mistake | 6 |
| `40a2443`, which is `83865f1` with the two commits that became `99d4ca1` and `7799752` | 13 | 70 | 0 | 18 |

Later commits were not checked. "Held" means that no counter-example came up in the part of the promise that the checker tries.

## What broke

**P85, and with it P34, P39, P56 and P57, in `postgres --seed 327`: the job stopped for good.** Nobody had edited anything, but from epoch 20 on every epoch was refused, since
"`bills_changes` has other values than the job wrote". The run was ended by hand after ten minutes of that. In all four tables of changes the recorded count was right and the digest wrong.
That fits what `ab478f1` mends: a worker summed the digests of rows that others had committed. With that commit, the same seed and two more passed. It is a race, so that is no proof.

**P20, in `firewalls --seed 12`. Not mended when this was written.** While one machine lost its large packets, three statements on it got `57P03` after 26 to 27 s, of 25 allowed.
The 20 s of `READ_PATIENCE` run for each read, and not for the statement.

**P53, in `slow --seed 15`. Not mended when this was written.** A machine that was stopped for 200 ms of every 204 became a suspect only after 27 s, and a reading waited 31 s, of 22 allowed.
The computer's load average was over 230, and another machine had just been a suspect for lack of processor time. That raises the limit for pings, which is the likely cause, but is not proven.
Neither this seed nor the one before was run on the later code.

**P33, in `expiry --seed 19`. The checker was wrong.** It expects one reject in the new partition, and found two. Just then this seed's workload sends an overlapping price, whose key belongs to that partition.
That was worked out afterwards, since the rows' reasons are not recorded. The rule is unchanged, so this seed can fail again.

P67 now held in `expiry --seed 34 --secured`. Two faults came close to the minute of P36: one machine that cannot reach PostgreSQL cost 58 s in two runs, and one limping process 52 s.

## What is new in the checker

`postgres`, `kafka`, `s3`, `poison`, `q4`, `q5`, `q8` and `q11` check P9 and P83 to P88 for the first time. [Its README](../checks/promises/README.md) says how.
`./check doctor` put 11 or 12 lies into a history of each kind, and all were noticed. No existing rule was loosened.

They were first tried on `cd1716a`, which is not in the counts. There P36 broke in `postgres --seed 1` and `s3 --seed 1`: nothing was committed while one machine could not reach the outside system (D1 and D2).
Both seeds now hold. That trial also held PostgreSQL's own readers to P20 while they waited for `VACUUM FULL`, so these now give up after 10 s.

They do not try interval joins, compaction or unclean elections in Kafka, PostgreSQL's standbys, or any consumer of odd batches but librdkafka and the job.

## Not checked

P51 and P52 need a quiet computer. For the other four, these tests were read, and not run:

| promise | test |
| --- | --- |
| P6 | **none of the job.** `crates/ledger/tests/rows.rs` shows only that a row with over 38 digits is refused. No test was found that overflows a total in `jobs/billing/src/units.rs`. Since then, `jobs/billing/src/accumulate/tests.rs` does. Two of its three tests failed when the sums were made to wrap; the third is of the 38 digits |
| P23 | `a_power_cut_everywhere_just_after_an_acknowledgement_loses_nothing` and `three_machines_write_two_copies_but_never_one` in `crates/store/tests/stories`; on real processes, `crates/cli/tests/power_cut` |
| P32 | `crates/log/tests/simulated/idle_producers.rs`, mostly with a day of 100 s; `a_producer_is_forgotten_after_an_idle_day_but_not_when_a_clock_leaps` in `crates/catalog` |
| P43 | `long_work_anywhere_in_a_job_costs_no_recovery` in `crates/testing/tests/busy.rs`, with calls of 90 s |

## The runs

Up to seven clusters shared 16 cores of a busy computer with 32, whose load average is given for the start and the end of each run. Each was made once on its commit, and none is left out.
The wait is the longest through which enough was alive, in seconds. For lack of time, some seeds that once broke a promise were not run again: `careless` 42, `cuts` 30 and `slow` 39.

| run | commit | load | faults | records | longest wait | broken |
| --- | --- | --- | --- | --- | --- | --- |
| careless-17 | d977899 | 156 to 267 | 14 | 1,124,998 | 13 |  |
| careless-secured-306 | d977899 | 234 to 248 | 14 | 1,002,998 | 4 |  |
| changes-secured-29 | d977899 | 149 to 163 | 24 | 1,724,998 | 6 |  |
| crashes-secured-101 | d977899 | 156 to 200 | 23 | 4,117,998 | 10 |  |
| cuts-11 | d977899 | 166 to 194 | 12 | 2,935,998 | 7 |  |
| disks-301 | d977899 | 126 to 166 | 6 | 196,998 | 6 |  |
| expiry-19 | d977899 | 344 to 234 | 50 | not audited | 9 | P33 |
| expiry-secured-34 | d977899 | 156 to 221 | 59 | not audited | 12 |  |
| firewalls-12 | d977899 | 156 to 216 | 8 | 2,837,998 | 29 | P20 |
| firewalls-secured-41 | d977899 | 239 to 174 | 8 | 3,558,498 | 36 |  |
| flapping-25 | d977899 | 163 to 189 | 8 | 2,681,998 | 9 |  |
| growth-113 | d977899 | 227 to 239 | 7 | not audited | 5 |  |
| history-303 | d977899 | 142 to 344 | 52 | 1,156,498 | 6 |  |
| hostile-40 | d977899 | 180 to 227 | 6 | 1,558,498 | 5 |  |
| kafka-321 | d977899 | 156 to 212 | 18 | 83,320 | 13 |  |
| one-308 | d977899 | 229 to 178 | 8 | 655,498 | 3 |  |
| poison-322 | d977899 | 212 to 182 | 3 | 4,560 | 2 |  |
| postgres-1 | d977899 | 156 to 303 | 21 | 51,400 | 58 |  |
| postgres-327 | d977899 | 118 to 240 | 21 | not audited | 294 | P34 P39 P56 P57 P85 |
| q11-325 | d977899 | 148 to 118 | 24 | 19,504 | 3 |  |
| q4-secured-324 | d977899 | 182 to 130 | 25 | 21,784 | 4 |  |
| q5-323 | d977899 | 189 to 148 | 27 | 20,964 | 3 |  |
| q8-326 | d977899 | 130 to 140 | 23 | 18,404 | 4 |  |
| rot-304 | d977899 | 194 to 229 | 12 | 876,998 | 4 |  |
| s3-1 | d977899 | 303 to 189 | 27 | 59,600 | 36 |  |
| s3-328 | d977899 | 140 to 334 | 26 | 40,080 | 30 |  |
| slow-15 | d977899 | 156 to 204 | 10 | 3,204,998 | 31 | P53 |
| slow-processes-18 | d977899 | 221 to 124 | 6 | 3,259,998 | 52 |  |
| storm-31 | d977899 | 204 to 126 | 49 | 2,401,498 | 7 |  |
| stuck-24 | d977899 | 216 to 149 | 8 | 2,025,998 | 8 |  |
| three-secured-307 | d977899 | 240 to 179 | 8 | 853,998 | 4 |  |
| upgrades-secured-302 | d977899 | 124 to 180 | 8 | 584,998 | 6 |  |
| within-26 | d977899 | 200 to 142 | 17 | 1,892,498 | 6 |  |
| zones-secured-305 | d977899 | 189 to 180 | 48 | 2,280,498 | 7 |  |
| careless-333 | 40a2443 | 174 to 149 | 14 | 955,498 | 3 |  |
| crashes-309 | 40a2443 | 180 to 154 | 23 | 2,994,498 | 9 |  |
| disks-337 | 40a2443 | 148 to 63 | 6 | 201,498 | 5 |  |
| poison-338 | 40a2443 | 151 to 126 | 3 | 7,680 | 2 |  |
| postgres-327 | 40a2443 | 187 to 196 | 23 | 37,700 | 36 |  |
| postgres-331 | 40a2443 | 254 to 148 | 21 | 50,160 | 58 |  |
| postgres-332 | 40a2443 | 196 to 151 | 25 | 46,720 | 46 |  |
| q5-335 | 40a2443 | 152 to 131 | 26 | 23,604 | 4 |  |
| s3-339 | 40a2443 | 126 to 35 | 27 | 47,480 | 34 |  |
| slow-secured-44 | 40a2443 | 178 to 152 | 10 | 2,734,998 | 13 |  |
| storm-334 | 40a2443 | 154 to 60 | 48 | 1,832,998 | 5 |  |
| storm-secured-310 | 40a2443 | 179 to 152 | 51 | 2,925,498 | 14 |  |
| upgrades-336 | 40a2443 | 151 to 86 | 8 | 656,498 | 4 |  |
