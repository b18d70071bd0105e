# The known bugs, run again on `6ce34e4`

The first reproductions of [the bugs](bugs/README.md), `weir chaos` on the seeds that once failed, and the scenarios of [the checker](../checks/promises/README.md) that judge time.
Apart from one control, each run was made once, and none is left out. The computer had 32 cores, and a load average of 80 to 255 nearly throughout. Later commits were not checked.

No run lost an acknowledged record or got a result wrong. Three things broke a promise of time.

## What broke

**D7 was not wholly fixed: `weir chaos` failed in 3 of 9 runs.** Each time a mended suspect returned only after 80 to 87 s, of 75 allowed. Every other check of those runs passed.
In one, a short silence had made the first verdict of slowness a relapse, with a trial of 40 s. A trial counts only the slots that a quick piece covers, so on busy cores it probably takes twice its length. That is inferred: a trial logs nothing.

**D18 breaks the minute (P36), in `slow-processes --seed 18`.** With one machine's workers stopped for 300 ms of every 301, lag grew until the fault was lifted, and a reading waited 76 s.
They were lost and taken back again and again, with a commit between. In the same run a broker that limped so left input unread for 41 s, which no known issue named.

**P20 and P53, in `zones --seed 22 --secured`.** Four reads took 26 to 37 s, of 25 allowed, and a reading waited 22.3 s, of 22. Its ten machines shared six cores with two other clusters,
and all five fell into the minutes in which even the simplest query took up to 0.66 s in the median. As a control the seed was run alone, and broke nothing. So the likely cause is overload, as in D24 and D25.

## The first reproductions

Of 125 cases, 109 found their bug gone. The other 16:

| bug | cases | said | why | with a changed copy |
| --- | --- | --- | --- | --- |
| D18 | the slow worker | there | a known issue. The lag was 32 s | |
| A24, C9, D11, D12, D13 | ten with Apache Kafka | three there, seven unsure | their broker [has no groups](bugs/A35-restore-of-kafka.md), so the job reads nothing, and says why | gone, once a broker that stays has the groups |
| A3 | two | unsure | [the third machine is refused](bugs/A3-only-voter.md) | |
| E3 | one | unsure | [the third zone is refused](bugs/E3-drained-before-it-joined.md) | refused with four zones too |
| A33 | clock jumps | unsure | an interval of 20 ms [is refused](bugs/E7-lag-without-a-fault.md) | gone, with 100 ms |
| C1 | the export | unsure | its stranger cannot decode the handshake | gone, with one that can |

One of A8's cases set itself up only once. With its first request sent twice, it found nothing in 23 tries.
D7's case with 2% loss on all links passed, but a machine that was never ill was convicted along with the ill one.

Not run, since they have to be compiled: the 11 cases in Rust (A17 to A23, C10, C17, E8), and the three that build a job (C7, C11, and D12's slow operator).

## `weir chaos --faults 60`

Two ran at a time on two cores. The longest wait of a record was 13.5 s.

| seed | machines, workers, interval | on `3655775` | now |
| --- | --- | --- | --- |
| 7200001 | 8, 2, 1 s | D7 | **D7**, after 13 faults |
| 7100005 | 5, 12, 3 s | D7 | **D7**, after 29 |
| 7100003 | 6, 3, 200 ms | D7 | **D7**, after 59 |
| 7100002 | 7, 9, 1 s | D7 | passed |
| 7200002 | 5, 12, 3 s | D7 | passed |
| 7200003 | 10, 10, 1 s | D7 | passed |
| 7100004 | 10, 10, 1 s | E9 | passed |
| 7200004 | 6, 6, 10 s | no verdict | passed |
| 7100001 | 5, 5, 1 s | passed | passed |

For lack of time, 7200005, 7100006 and 7100007 were not run. They had passed before.

### After D7's second fix

Each seed was run once on `147e2a8f`, in the same shape and with the same limits. Two ran at a time on two cores, which builds and simulations used too, at a load average of 120 to 180.
Two were run again on `8a26281d`, since the judge had changed. All passed, and none is left out. The numbers are the longest wait of a record, in seconds.

| seed | `147e2a8f` | `8a26281d` |
| --- | --- | --- |
| 7200001 | 5.9 | 5.4 |
| 7100003 | 4.2 | 6.2 |
| 7100005 | 9.6 | |
| 7100002 | 6.7 | |
| 7200002 | 6.4 | |
| 7200003 | 6.5 | |
| 7100004 | 6.7 | |
| 7200005 | 8.4 | |

For lack of time, 7100001, 7100006, 7100007 and 7200004 were not run.

## The checker

The first four runs and the control had six cores to themselves, and the others shared them, up to three at a time. `expiry-19` ran beside the changed copies. The wait is the longest through which enough was alive, in seconds.

| run | faults | longest wait | broken |
| --- | --- | --- | --- |
| calm-36 | 0 | 5.4 of 10 (P51) | |
| skew-37 | 0 | 5.7 of 10 (P52) | |
| full-38 | 0 | 16.1 of 20 (P51), with its producers up to 5.6 s behind | |
| hostile-40 | 6 | 2 | |
| changes-13, changes-secured-29 | 24 each | 13, 10 | |
| expiry-19 | 52 | 8 | |
| firewalls-12, firewalls-secured-41 | 8 each | 26, 38 | |
| flapping-25 | 8 | 10 | |
| slow-15, slow-39 | 10 each | 20, 14 | |
| slow-processes-18 | 6 | 76 | P36 |
| slow-processes-32 | 6 | 6 | |
| stuck-24 | 8 | 7 | |
| zones-secured-22 | 56 | 39 | P20 P53 |
| the same, as a control | 53 | 10 | |

`firewalls-12` and `slow-15` first showed D24 and D25, and did not now. Nothing was changed for those two, so that proves nothing.

**The rule for P33 was wrong, and is replaced.** It took the checker for the only writer of the new partition. In `expiry --seed 19` the workload sends an overlapping price there after 8.6 s.
This time the log was read, and had that price at offset 0 and the checker's record at 1. The rule now demands that the rejected offsets run from 0 with no gap or repeat, and that exactly one of them,
`malformed`, is not a price in the log. Where the workload sends nothing there, that is the old rule and the reason too. It has not been seen to fail.

## All first reproductions, on `fd97fd8`

Of all 139 cases, with those that have to be compiled, 120 found their bug gone. D18 is among them. The other 19:

| bug | cases | said | why | with a changed copy |
| --- | --- | --- | --- | --- |
| A24, C9, D11, D12, D13 | ten with Apache Kafka | three there, seven unsure | their broker has no groups, as above | not run again |
| A3, E3, A33, C1 | five | unsure | as above | not run again |
| E8 | one | there | its job [is refused](bugs/E8-order-after-key-by.md), which is the fix | |
| A22, C10 | one each | there | their jobs have a second `key_by` too | gone, with `key_by_unordered` |
| A17 | one | there | all its times are two weeks ahead of the simulated clocks, so [the watermark waits](bugs/A17-wrong-clock.md), and it finds none | gone, with times that start at those clocks' |

## The last four seeds of `weir chaos --faults 60`

7100001, 7100006, 7100007 and 7200004 were run once each after the last fix, two at a time on two cores of a busy computer. All passed. The longest waits were 5.1, 5.2, 5.3 and 11.9 s.

## New seeds of the simulator

On `f0ec25d`, the last commit that changes code, 8,250 new seeds from 43,000,000 on passed, over all eight stories. The aim had been 100,000, and there was not the time.
Of 20,875 on the commits shortly before, three failed: [one](bugs/reluctant-voters-elect-nobody.md) and [two](bugs/two-copies-of-one-machine.md). At that rate, more seeds would probably find more.
