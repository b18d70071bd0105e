# The promise check, after recoding, buckets, moving votes and SQL

The [promise check](../checks/promises/README.md) ran on new seeds, apart from the work on the code. The list grew from 135 promises to 155, and there are seven new scenarios.
P14, P23, P40 and P59 now point to what changed. `--recode` gives any scenario a recoding every few seconds: at the default of five minutes, a run hardly sees one.

| build | is |
| --- | --- |
| A | a development build with jobs in SQL |
| B | one with recoding and the log in a bucket, from before `2afa21fd` |
| C | one with room for input |
| D | one with jobs in SQL and moving votes, from before `79609274` |
| E | `35e05943`, which has all of those |

## What it found

**P140, on B: log that was written during an outage of the bucket could not be read,** once the brokers had restarted. They had recoded it with dictionaries that were cached, and otherwise only in the bucket.
Nothing was lost. `2afa21fd` keeps dictionaries on the stores.

**P152, on A and D: after a jump of the clocks, a job in SQL counted repeats again.** That had been found already, and `79609274` mends it. In each of four runs, every epoch before the jump was right.

**On E no record was lost or doubled, and no answer was wrong. But four runs missed limits of time.** In `recoded` a reading waited for 77 s, and statements took 27 s. `sql` committed nothing for 67 s, and in `offloaded` a reading waited for 37 s where 22 are allowed.
All of that fell into two minutes in which seven clusters got about five cores, at a load of over 400. So starvation is likely, but we did not show it, and did not run them again. P137 and P147 are broken only by those waits.
In `cuts`, beside four or five other clusters, two right answers over about 200 epochs of changes took 27 and 38 s (P20). Plain statements took up to 19 s then.

**P51 is not shown at full load.** `full` finished, with right bills. But its worst lag was 22.8 s of 20 allowed, and its producer was up to 12.4 s behind. It needs a quiet computer.
In `hostile` on B, a reading waited for 5.0 s of 4 during the flood of logins (P82). On D the worst was 3.8 s.

Smaller things, not fixed:

- The status calls a disk with under 256 MiB free "full", even an empty one of 100 MiB, in the same sentence that gives the room that is left.
- A bucket's `InternalError` can fail the job, which then starts again. The check's own server gave those, probably when a listing met a deletion.

## Changes to the check

Somebody else should read these.

- **`hostile` could not finish its last flood.** We first gave it up to 180 s, and it still did not. A pass sent 30 MB to each of the first twenty partitions that its broker led, which was meant to be four.
  But a broker leads a hundred neighbours. So a pass had twenty batches, of a second each and in line with seven other attackers', or none, and then an empty flood counted as answered.
  A pass now takes four of its broker's own partitions. Every flood lasts for 15 s as before, and then until a pass has ended. The limit on lag is the same, and holds throughout.
- **`full`** gives the auditor's database 8 GB in place of 2. The run took 11 GB at most. It had 15 million records, and the one that ran out had 22.
- **A run that cannot finish** notes that its clients have ended before it kills the cluster. The wait after that once counted against P82.
- **A caught overflow** has not counted as a crash since `4433bb82`. That is unchanged, and still not exercised: an overflow needs a job that imports a bill near its limit.
- **`growth`** first gives `prices` the cluster's retention. Now that the job keeps them for ever, its test of the hold would have passed whatever happened. It also demands that they expire in the end.
- **Go's producers** are now killed 70 s after the load, as was meant. In `bucket-outages` on E, sarama was five minutes behind, and its feeder waited in a full pipe. So it wrote 23 records after the consumers had been stopped, which broke P28.
- **The new rule for a view's `_changes`** overlooked the column `deleted`, and called every row wrong. The table has the verdict of the mended rule on the same history.
- P92, P110 and P136 now count among the promises that a fault must not break.
- `backups` and `restores` share the lines that keep an epoch. `trap` is split from `freeze_at`, and the topics' producer takes its records from a function.

**Catching up is hard to strike.** An upgrade read 15,000 records again within one epoch, and limping brokers did not change that. A topic of four million repeats does, and the judge needs only its first thousand.

## The runs

The check had eight cores, and shared them. The load is the whole computer's, of 32 cores, at a run's start and end. The wait is the longest through which enough was alive, of which 60 s are allowed.

| build | scenario | seed | load | wait, s | held | broken |
| --- | --- | --- | --- | --- | --- | --- |
| A | sql | 9001 | 74 to 507 | 7.2 | 20 | P1, P8, P22, P37, P56, P61, P93 |
| A | sql | 9002 | 716 to 206 | 4.7 | 22 | P152, and what follows from it |
| A | sql | 9003 | 152 to 90 | 4.2 | 21 | P152, and what follows from it |
| B | bucket-outages | 9001 | 480 to 168 | 3.3 | 47 | P140 |
| B | bucket-restores | 9001 | 81 to 97 | 2.6 | 34 |  |
| B | growth, recoded | 9001 | 174 to 114 | 4.9 | 40 |  |
| B | hostile | 9001 | 174 to 105 | 5.0 | 25 | P82 (not finished) |
| B | offloaded | 9001 | 480 to 172 | 22.8 | 52 |  |
| B | recoded | 9001 | 480 to 174 | 11.8 | 56 |  |
| C | room | 9001 | 74 to 462 | 4.9 | 41 |  |
| D | calm | 9001 | 95 to 105 |  | 37 |  |
| D | full | 9001 | 84 to 96 |  | 36 | P51 |
| D | hostile | 9001 | 77 to 77 | 3.8 | 44 |  |
| D | skew | 9001 | 87 to 77 |  | 37 |  |
| D | sql | 9004 | 80 to 87 | 11.1 | 23 | P152, and what follows from it |
| D | votes | 9004 | 80 to 78 | 5.0 | 48 |  |
| E | bucket-outages | 9001 | 65 to 253 | 12.5 | 48 | P28 |
| E | bucket-restores | 9101 | 179 to 212 | 4.7 | 36 |  |
| E | crashes, recoded | 9101 | 267 to 194 | 14.5 | 49 |  |
| E | cuts | 9101 | 251 to 176 | 10.3 | 43 | P20 |
| E | disks | 9101 | 219 to 260 | 8.2 | 44 |  |
| E | expiry, recoded | 9101 | 198 to 92 | 5.9 | 45 |  |
| E | offloaded | 9101 | 65 to 203 | 37.2 | 51 | P53 |
| E | poison, recoded | 9101 | 189 to 165 | 3.4 | 17 |  |
| E | q5, recoded | 9101 | 177 to 195 | 4.1 | 20 |  |
| E | recoded | 9101 | 65 to 207 | 76.8 | 50 | P20, P34, P137 |
| E | room | 9101 | 271 to 194 | 7.0 | 43 |  |
| E | sql | 9101 | 65 to 190 | 67.3 | 38 | P147 |
| E | three, recoded | 9101 | 197 to 123 | 6.4 | 42 |  |
| E | upgrades | 9101 | 170 to 114 | 18.2 | 48 |  |
| E | votes, recoded | 9101 | 259 to 222 | 8.4 | 49 |  |

`crashes`, `room` and `votes` had also been among the seven on E. We stopped them there, late and unjudged, and started them again with the same seeds.
Five early runs are left out, which failed or were stopped because their scenario was not yet right. The runs of `sql` on A had no topic of repeats. `check doctor` noticed all nine new lies.

## What was not checked

These had no evidence on E: P6, P7, P23, P41, P43, P47, P48, P49, P51, P52, P55, P64, P65, P73, P74, P76, P77, P82, P84, P85, P87, P89, P90, P91, P97, P98, P99, P100, P101, P102, P103, P104, P105, P106, P108, P109, P112, P113, P114, P115, P116, P123, P124, P125, P126, P127, P128, P129, P130, P131, P132, P133, P134, P135, P153, P154, P155.

No scenario adds a column, loses every copy of a block, keeps a dictionary for a day, or lets log expire in a bucket. None measures what recoding saves, or times P138's minute. SQLite stands in for PostgreSQL, so the views have only integers.

## The four slow runs, again

`recoded`, `sql`, `offloaded` and `cuts` were run once more with seed 9101, after the fixes that the attacks led to, at a load of about 50. None broke a promise. That fits starvation, but the code had changed too.
The standard audit passed on the same code, with seed 9511 and a worst lag of 11.0 s.

One limit of the simulator's tests was loosened. If a worker is hidden from the coordinator and from the worker beside it, that worker may give up first, and the cut then costs two generations where the test demanded one.
The exact demand now stands for a worker that only the coordinator cannot reach. The second reader objected, and the engine was then mended: the coordinator passes over a complaint about a peer that has missed half of the polls that it may miss, since
that worker is about to be left out anyway. If it answers after all, the next complaint counts. Both cuts now cost exactly one generation, and both tests demand that.
