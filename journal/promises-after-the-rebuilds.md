# The promise check, after sequencing and health were rebuilt

The [promise check](../checks/promises/README.md) ran on new seeds, apart from the work on the code. Brokers had taken over the sequencing of producers from the catalog,
health had become one mechanism, and there were safe defaults, incarnations and kept epochs. The list grew from 88 promises to 109.

**On the builds with the new sequencer, no run lost a record, doubled one or gave a wrong answer.** The check found one stall after a restore, and one harmless panic.

| build | has |
| --- | --- |
| `b3f16ceb` | release 0.1.0. It shows that the check can see the loss that was mended |
| `c99caaa0`, `5e87f3c4` | the new defaults, incarnations and kept epochs. The first was a development build, from about that commit |
| `eeed6f0d` | also the new sequencer, with relaying and gathering |
| `99496b4f` | also the new health, and topics as tables |

## What it found

**P97: a machine that a restore had left out stopped the cluster** (`restores`, seeds 7002, 7003 and 7102). Four machines were restored and marked with `weir reincarnate`. The fifth kept its later folder, and all started together.
Nothing was served for as long as we waited, 130 s once and 65 s twice. The same wait is what breaks P34, P39 and P94 in those runs. Emptying the fifth did not help until the others had restarted too. A voter forgot how far the disks had got only as it started,
and learnt it again from the fifth. The tests had started such a machine only after the incarnation had begun, and that order held here too. `c0353b88` is the mend. The check has not yet run on it.

**P46: a voter on a full disk panics as it exits** (`disks`, seed 7101, 29 times). It is about to end with status 1, and `eprintln!` in `weir/src/logs/mod.rs` panics since its log is on the same disk.
The supervisor restarts it either way, and all else held. 0.1.0 has the same line. The judge had missed it, because the panic's message cannot be written either. It now looks for the status 101 too.

**P92: other records under a used sequence number were acknowledged once retention had deleted the first** (`kept`, seed 7002, 31 of 146 tries). That was the first fix of
[new records called duplicates](bugs/new-records-called-duplicates.md), which had to believe such a repeat. The new sequencer keeps checksums, and `kept` and `expiry` hold on it.

Two things break no promise:

- After its first error, idempotent sarama falls from about 400 acknowledgements a second to about 16, and stays there while it has a backlog. It does so on 0.1.0 too.
  Our guess is that it then sends one record a request, and each waits for a flush. We did not confirm that, or try Apache Kafka.
- log.md says that a producer from a lost history "starts a new epoch by itself". librdkafka with batches in flight stopped with a fatal error after every restore. guarantees.md has it right: "or must be restarted".

## Changes to the check

- **Three scenarios are new:** `restores`, `kept` and `refusals`. Answers from between a backup and its restore are hidden from the old rules, and judged by their own. All nine lies that `check doctor` puts into such a history were noticed.
- **Every audited run has a new client** with many idle producers, which repeat old batches and reuse old numbers. On 0.1.0, 25 of 40 reuses were acknowledged.
  It tries each reuse once, and so sees the retriable error that puts a refusal off, and not the refusal.
- **Idempotent sarama sends about 400 records a second, not 30.** At 30 it had not shown its known loss on 0.1.0. At 400, `upgrades` lost 556 of 24,250 acknowledged records there.
  It is right to hold it only to losing nothing, since it resends in a new epoch by itself. The rule still demands each acknowledged record at its offset.
- **A panic with which billing stops at an overflow** no longer counts as a crash. It breaks P6 unless the run caused an overflow, and P46 if its process dies of it. No scenario in the repository causes one, so this has not been exercised.
  The exemption for a query's panic is gone.
- `weir epoch keep` and `drop`, like `weir savepoint take`, may be refused when they are run again, if the first run had done its work.
- No old scenario needed a change for the new refusals, since billing tolerates repeats and growth. The other changes since 0.1.0 add producers and move paths, and loosen no rule. The auditor's code is unchanged.

## The runs

Up to seven ran at once, on 32 cores that other work shared. The load is the computer's, at a run's start and end. The wait is the longest through which enough was alive, of which 60 s are allowed.

| build | scenario | seed | load | wait, s | auditor, and its records | held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `b3f16ceb` | upgrades | 7004 | 91 to 71 | 5.6 | passed, 158,998 | 40 | P8, P21, P56, P61, P62, P92 |
| `c99caaa0` | kept | 7002 | 86 to 94 | 11.7 |  | 49 | P92 |
| `c99caaa0` | refusals | 7002 | 143 to 95 | 4.3 |  | 21 |  |
| `c99caaa0` | three | 7001 | 141 to 145 | 4.4 | passed, 201,998 | 38 |  |
| `5e87f3c4` | kafka | 7004 | 91 to 69 | 3.2 |  | 27 |  |
| `5e87f3c4` | postgres | 7003 | 75 to 92 | 23.7 |  | 27 |  |
| `5e87f3c4` | restores | 7003 | 75 to 93 | 65.2 |  | 24 | P34, P39, P94, P97 |
| `5e87f3c4` | s3 | 7004 | 91 to 92 | 15.6 |  | 27 |  |
| `eeed6f0d` | changes | 7101 | 78 to 113 | 7.2 | passed, 2,117,498 | 49 |  |
| `eeed6f0d` | crashes | 7101 | 59 to 113 | 15.2 | passed, 2,629,998 | 48 |  |
| `eeed6f0d` | cuts | 7101 | 58 to 98 | 5.9 | passed, 2,903,998 | 44 |  |
| `eeed6f0d` | disks | 7101 | 68 to 125 | 6.0 | passed, 194,998 | 44 | P46 |
| `eeed6f0d` | expiry | 7101 | 77 to 113 | 7.8 |  | 44 |  |
| `eeed6f0d` | growth | 7101 | 77 to 116 | 5.1 |  | 38 |  |
| `eeed6f0d` | kept | 7101 | 68 to 88 | 7.1 |  | 48 |  |
| `eeed6f0d` | poison | 7101 | 129 to 114 | 2.3 |  | 17 |  |
| `eeed6f0d` | q5 | 7101 | 116 to 70 | 3.0 |  | 20 |  |
| `eeed6f0d` | storm | 7101 | 58 to 129 | 13.4 | passed, 1,843,498 | 49 |  |
| `eeed6f0d` | upgrades, secured | 7101 | 69 to 133 | 6.6 | passed, 519,998 | 47 |  |
| `eeed6f0d` | within | 7101 | 77 to 111 | 9.6 | passed, 1,943,998 | 45 |  |
| `99496b4f` | bookmarks | 7102 | 133 to 84 | 4.5 | passed, 387,998 | 46 |  |
| `99496b4f` | careless | 7102 | 84 to 113 | 5.8 | passed, 965,998 | 47 |  |
| `99496b4f` | changes | 7102 | 85 to 62 | 7.4 | passed, 2,031,498 | 50 |  |
| `99496b4f` | crashes | 7102 | 76 to 82 | 7.4 | passed, 2,553,998 | 47 |  |
| `99496b4f` | cuts | 7102 | 81 to 83 | 12.2 | passed, 2,756,998 | 45 |  |
| `99496b4f` | firewalls | 7102 | 79 to 81 | 36.3 | passed, 2,456,498 | 43 |  |
| `99496b4f` | kafka | 7102 | 113 to 87 | 12.2 |  | 28 |  |
| `99496b4f` | limping-workers | 7102 | 79 to 103 | 6.5 | passed, 2,056,998 | 41 |  |
| `99496b4f` | postgres | 7102 | 103 to 62 | 33.3 |  | 26 |  |
| `99496b4f` | refusals | 7102 | 83 to 65 | 3.4 |  | 24 |  |
| `99496b4f` | restores | 7102 | 75 to 92 | 65.1 |  | 26 | P39, P94, P97 |
| `99496b4f` | s3 | 7102 | 88 to 75 | 15.5 |  | 27 |  |
| `99496b4f` | slow | 7102 | 79 to 76 | 15.3 | passed, 2,740,998 | 45 |  |
| `99496b4f` | storm, secured | 7102 | 125 to 75 | 9.6 | passed, 2,077,498 | 49 |  |
| `99496b4f` | within | 7102 | 84 to 71 | 9.8 | passed, 1,878,498 | 45 |  |

One more run, `restores` with seed 7002 on `c99caaa0`, was stopped by hand in the stall.

## What was not checked

On `eeed6f0d` and later, 86 promises held in every run that had evidence for them. These had none: P6, P7, P23, P43, P50, P51, P52, P76, P77, P82, P93, P98, P101, P103, P104, P105, P106, P108, P109.

`calm`, `skew`, `full` and `hostile` need a quiet computer, so nothing here judges lag. No scenario that is missing from the table was run, and each ran at most once on a build.
No scenario strikes P93, P98, P101, P103 to P106, P108 or P109. Killing a process leaves the page cache, so no run shows that anything is synced. None of this is the final code.
