# Independent tests of 0.2.0, and of its first fixes

Three tests looked at 0.2.0 for about an hour each, and four then read the fixes and tried to break them, for 15 to 25 minutes each. All ran real processes on one busy computer, so none judged lag under load.

| test | finds | of those, caused by a fix | still open |
| --- | --- | --- | --- |
| a record of clients under 450 faults. It judged 93 of 242 promises, 29 of them in part | 2 | | 0 |
| clients and connectors | 3 | | 2 |
| the operator's tools | 7 | | 1 |
| the fixes of state | 7 | 2 | 2 |
| the fixes of upgrades | 4 | 3 | 3 |
| the fixes of copies and answers | 7 | 4 | 3 |
| the fixes of the log | 5 | 4 | 4 |

The scripts of the open ones are in [checks/known](../checks/known/README.md), each with its cause.

**What it taught.** Thirteen of 23 finds in the second group were made by the fixes themselves. One was a new loss, and [its fix was undone](bugs/L7-producer-outlives-its-topic.md).
Two came from pairs of fixes that were each right alone. Most of the rest were refusals of plain use: a check that is added for safety needs its own test of what it must let through.

**Stories that rest on their seeds.** The fixes moved the simulator's schedules, and so other stories failed.

| story | what it showed |
| --- | --- |
| `an_operator_may_wait_with_a_broadcast_value_borrowed` | [a real stall](bugs/S11-a-minute-in-front-of-a-barrier.md), which is mended |
| `a_worker_whose_output_is_stuck_is_not_excused_by_its_other_writes` | the coordinator beside the worker got stuck first, and gave way. That [takes about 10 s longer](one-quarantine.md) than the story's 20 s. Blaming its machine at once would break `no_machine_is_left_out_for_a_sink_that_answers_all_slowly`. The story now moves the coordinator away first, and a second story gives that placement 30 s |
| `no_checkpoint_is_decided_whose_pre_commit_old_disks_have_lost` | a process that lived on knew of the lost moment, so the voters rightly halted. The first guess was a store's bookmark, and wrong. The story now runs eight seeds, and six must meet its case, where four had to |

An independent review found both old stories wrong in these cases. It asked for that second story, and for a check that no decision is accepted in a seed that halts.
It also asked to check that the halt is for a change that was really lost, which is not done.

## What the fixes cost

`weir bench --jitter --seed 7411 --seconds 90 --warmup 30`, on 32 cores, with the two builds in turn. Every bill was right.

| build | readings a CPU-second | median | workers, ns a reading | worst lag, s |
| --- | --- | --- | --- | --- |
| `55a3911d` | 616,386; 663,118; 570,266 | 616,386 | 859; 771; 859 | 10.9 |
| `ff96ad79` | 568,700; 675,019; 651,293 | 651,293 | 936; 778; 816 | 10.9 |

The ratio of 1.06 is within the runs' own spread of 15%, so no cost shows, and one of a few percent would not. Jobs in SQL and recoveries were not timed.

## A second set of tests

Three more looked at `7975f10f` for 45 to 55 minutes each. Four then tried the next fixes, for 15 to 30 minutes each. The computer's load was about 100 on 32 cores, so again none judged lag.

| test | finds | of those, caused by a fix | still open, wholly or in part |
| --- | --- | --- | --- |
| a record of clients in 14 runs with faults. It judged 122 of 242 promises, 46 of them in part | 3 | 2 | 0 |
| clients and connectors, with 388 random upgrades beside PostgreSQL | 5 | not known | 1 |
| the operator's tools | 5 | 4 | 1 |
| the fixes of PostgreSQL, savepoints and going back | 5 | 4 | 2 |
| the fixes of compaction, copies and queries | 5 | 3 | 1 |
| the fixes for Kafka's clients | 4 | 2 | 1 |
| the fixes of event time and types | 7 | 0 | 4 |

**What it taught.** A mechanism that guards by refusing, such as a limit on room or a sign of a copy, was again wrong mostly in what it refused. Checks that try a type with made-up values were wrong in what they missed.

**Stories that rest on their seeds.**

| story | what it showed |
| --- | --- |
| `the_second_machine_of_a_zone_is_found_as_soon_as_the_first` | It failed in 24 of 120 seeds, in which that machine's worker had no keys, and so held nobody up. It now has more input, and a second story keeps the light load |
| `a_limping_leader_of_the_voters_is_replaced` | An election can depose the leader before the verdict that the story demanded. It now takes either, but some seed must have a verdict |
| `a_missing_object_is_reported_and_holds_up_no_recoding_and_can_come_back` | Recoding [no longer waits for a copy](bugs/S15-a-copy-held-up-recoding-and-retention.md), so its planted bug needed an assertion of its own |
| `a_job_recovers_and_sweeps_beside_listings_that_take_minutes` | It failed in 1 of 12 seeds. No cause was found |
| `a_leader_is_elected_though_a_round_trip_takes_a_second` | Seed 8 had no leader for 40 s at `20af3649`. No cause was found |

An independent review found the first three changes weaker at first, and they were tightened as it asked.

**The cost so far,** by the same method, with seed 7523. The bills' verdict and the lag were not kept.

| build | readings a CPU-second | median | workers, ns a reading |
| --- | --- | --- | --- |
| `55a3911d` | 613,700; 663,200; 691,700 | 663,200 | 870; 768; 745 |
| `3517c178` | 582,200; 578,800; 618,100 | 582,200 | 898; 905; 853 |

The ratio is 0.88, and the new build was worse in each pair. The ranges just overlap. No fix was timed by itself.

**Where the workers' time goes.** One `perf` profile of two workers of billing, with 200,000 meters of `town`, had 4,318 samples. The computer was overloaded, and no profile of 0.2.0 was taken beside it.
`Partition::note` and `dedup_by` had no samples: billing uses neither. Digests and their `Place` are inlined, and so have no figure of their own.
The functions that hold [the reading back of values](bugs/T2-values-change.md) had 12%: 4.4 in saving tables, 3.6 in unpacking, 2.3 in `Serialize`, and 1.4 in encoding for exchanges.
Part of that is work which 0.2.0 did too. So reading back is the likely cost, but the profile does not prove it. No plain waste showed.

## A third set of tests

Three looked at `e3761bf9` for about an hour each, and one read older changes. Four then tried the next fixes, for 15 to 30 minutes each.

| test | finds | still open, wholly or in part |
| --- | --- | --- |
| a record of clients through power cuts, failing disks and jumps of clocks. Of 27 promises that had never been checked, 12 held, 13 held in part, P154 was broken, and P128 was not judged | 2 | 0 |
| SQL and connectors | 5 | 3 |
| the operator's tools | 5 | 1 |
| `weir take-over` and `dedup_by` (K70) | 2 | 0 |
| the fixes of the log and of quarantine | 2 | 1 |
| the fixes of SQL | 8 | 4 |
| the fixes of copies | 7 | 7 |
| the second fixes of SQL | 4 | 2 |

One run of the last, with workers of two releases, had an epoch cover an offset for which its checker had noted no acknowledgement. A second run was exact. [librdkafka acknowledges some records without an offset](bugs/leads-on-producers.md), which would explain it.

**The promise check** ran 26 scenarios on `e3761bf9`: `postgres` with seed 11001, `bucket-outages` with 10002, `kept` with 10001, and the others with 12001. It found P19 and P68 broken, both by earlier fixes, and no other.
A review of its unreviewed changes (K69) found only P140's wording weaker, which is put back.

**What it taught.** Q11 made a view's plan depend on the job's history. Each of three tests then found a way from there to a wrong total.

`a_worker_that_is_stuck_beside_the_coordinator_is_left_out_too` fails since the latest fixes moved its schedule. The cause was [a trial write that counted as progress](bugs/V230-a-trial-write-counted-as-progress.md).

## A fourth set of tests

Three looked at `30abdfc0` for 50 to 55 minutes each. Four then tried the fixes, for 15 to 30 minutes each.

| test | finds | still open, wholly or in part |
| --- | --- | --- |
| a record of clients through faults, and then groups and holds. The record showed no loss | 8 | V227 |
| upgrades of jobs in SQL | 11 | V215 |
| the operator's tools, and types | 5 | V190 |
| the fixes of copies, the status and followers | 5 | none |
| the fixes of upgrades in SQL | 9 | V251, V252, V253 |
| the fixes of the log, which had caused all three | 3 | V171 |
| the second fixes of upgrades in SQL, and V227's | 7 | all: V260, V227 |

**What it taught.** Every test of Q11's planner has found a way for a view to lose its past in silence, six in a row now. The checks reasoned about how a plan had been chosen, and each missed a case. V250 judges only the finished plan, but still guesses which old view a new one succeeds.
And each guess at a client's intent from its requests has broken another client (V171, V224).

**What all fixes cost.** Three standard runs of each build in turn on a quiet computer, with seed 8841. [figures-of-earlier-releases.md](figures-of-earlier-releases.md#the-standard-run-of-030) has the other figures.

| build | readings a CPU-second | median | workers, ns a reading | voters |
| --- | --- | --- | --- | --- |
| `55a3911d` | 651,600; 694,900; 658,600 | 658,600 | 784; 719; 750 | 138; 131; 143 |
| `52fb1eae` | 655,800; 655,700; 612,400 | 655,700 | 796; 783; 832 | 151; 151; 163 |

The ratio of the medians is 0.996, but that flatters: the pairs give 1.01, 0.94 and 0.93. Workers cost 6% more, and voters 10%.
The 0.88 above came from shorter runs. No work on speed lies between the two, so the cost is known only to lie between those figures.

## The checks of 0.3.0

`ecfa8dce` lacks the last fixes of groups, the planner and the status. `1af44ef8` has the release's code.

| check | build | outcome |
| --- | --- | --- |
| 10,080 new seeds, 840 of each story from 45,000,000 | `ecfa8dce` | One failed: [V261](bugs/V261-a-first-backup-refused-its-own-folder.md) |
| `scripts/audit kelvane 120 destroy`, seed 13002 | `ecfa8dce` | Passed, with a longest gap of 11.0 s |
| `scripts/audit kelvane 5 standard`, seed 13003 | `1af44ef8` | Passed, with a worst lag of 10.9 s |
| The promise check, independently, on a crowded computer: 37 scenarios, with seed 13001 but for `zone-stores` (10001) and `lasting` (11001) | `ecfa8dce` | 122 promises held, 33 were not checked, and 3 were broken. None of those lost or doubled anything |
| `calm` and `full`, with seed 13002, on a nearly quiet one | `1af44ef8` | Both held |
| The scripts of 0.2.0's bugs, without their options, but for the one that needs 0.1.0 | `1af44ef8` | All 93 bugs are gone |

The three that were broken:

- P20, in `lasting`: [V192](bugs/V192-an-error-came-after-25-seconds.md).
- P51, in `calm`: a lag of 10.5 s against 10. Its producer was itself 3.9 s behind, beside some thirty compilers, although the scenario is to run alone. Seed 13001 was not run again.
- P45, in `recoded`: the checker waits until nothing is left over, and then judges a second look. That caught a corrupted copy in the second between being found and being mended. The checker is unchanged.
