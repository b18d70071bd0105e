# A review of the tests that were changed

A test that changes together with the code may have been bent to pass. So somebody who wrote none of them read the changes to existing
tests, checkers and stories from `5705953` to `311126a`, and then broke the code to see the checks fail. Tests that were only added were not reviewed.

## Four had become looser

| change | what it no longer checked | now |
| --- | --- | --- |
| orphan checks skipped every `*.bookmark` | a store that leaks bookmarks | one is allowed in a folder, in the seeds, the stores' stories and `chaos` |
| the trap for a late decision gained a crash | the same story without the crash | both run |
| `log-acknowledges-early` left the log's own seeds for a script | that those seeds notice it | both run |
| seed 22,356,286 stayed while the draws changed | its bug: it passes with the fix undone | `found.rs` has a script, which fails with the fix undone |

## The others

- `no_user_can_take_all_memory` and the console's test follow limits that were changed on purpose: 512 MiB in all where unread answers had 256, and
  512 connections for 64. Another connection is now the one to be closed. Both still pin their limit.
- "Two records are at" is judged later, by `finish` and `check_seen`, and still for every record.
- A scan of `_changes` without a lower bound is now refused, and a test demands that. PostgreSQL's test of trimming no longer shows that rows
  are gone, but the test after it does.
- `weir meta --config` exists no more. The drain test still demands an unchanged plan. `expect_failures` only opts out of a check that is new.
- The operator no longer draws intervals, but the administrator does, from the same four values, in every seed that has an operator. It does so less often.
- `ledger-skips-fence` and `bucket-skips-checksum` are now caught by scripts of the whole system, each for its own harm. Nothing demands any more that the storms catch them.
- `TestCluster`'s timestamps, and the SQL tests' digits, states and aliases, changed with the behaviour. No assertion became weaker.

## Breaking the code

| broken | what failed |
| --- | --- |
| no `sync_data` in `runtime/real` | `power_cut` |
| no sync of a folder there | `power_cut`: the cluster does not serve again |
| the catalog places two copies | seed 3: "too few copies" |
| no `raft.vote = raft.id` | a trap of the voters: "a term has two leaders" |
| a journal's checksum leaves out the length | its script in `found.rs` |
| writers wait for a stuck disk | its script, but only in seeds 8 and 9 of its ten, and 9 of the first 60. It now runs 50 |

All but the second and third were in one build, each judged by its own test.

## Planted bugs

For each of the 35, seeds ran until five had caught it, or 300 had run. Most had their five within 60 seeds. These did not:

| bug | first seed | fifth seed | |
| --- | --- | --- | --- |
| `log-acknowledges-early` | 36 | two in 300 | **now 3 and 19** |
| `upgrade-abandons-dropped-sink` | 114 | 259 | **now 16 and 58** |
| `reader-skips-checksum` | 0 | two in 300 | 14 in 1,000, in a later build |
| `voter-skips-catch-up` | 41 | two in 300 | 21 in 1,000 |
| `log-allows-sequence-gap` | 82 | 234 | |
| `recovery-aborts-decided-transactions` | 21 | 183 | |
| `catalog-trusts-restarted-store` | 2 | 156 | |
| `worker-reads-past-barrier` | 56 | 127 | |
| `log-ignores-holds` | 19 | 92 | |
| `archive-put-skips-pins` | 20 | 90 | |

The first two were rare because the checker looked too late. A dropped sink was examined only at the end, when it had often come back and
cleared up, so now it is at every commit. A lost record was reported as a timeout, because the wait for reading came before the check. At 14 in 1,000,
a thousand fresh seeds miss about once in a million times, so the others stay as they are. `weir-simulation planted --catches 5` repeats the count.

`each_planted_bug_is_caught` had once taken 18 minutes. We could not repeat that, but found a way to it. With `log-shuts-out-forgotten-producer`, 6 of 43 seeds
take over 6 s where most take under one, and five catches took 66 s. A campaign waited for every seed that it had begun, even with its catch in hand. It now abandons them, so
the seed that it names need not be the lowest that fails. The test then took 27 s on eight threads of a busy machine, in a lightly optimised build.

## Not checked

The change to `chaos` was compiled, and not run. The planted bugs of other crates' tests were not counted. The tests of real processes were read, and only `power_cut` was run.

## A review of this review

A second person read the changes above (up to `39240b6`), the other changes to existing tests from `311126a` to `68d4a56`, and those to the story of event
time. Nothing was run or broken for it. **No change lets a failure pass that was caught before,** with the two small exceptions at the end.

- **Abandoning seeds hides no failure.** The flag is set only under the summary's lock, after the failures that are enough have been added, and is never cleared. So a
  campaign that abandons anything has failed already, and one without failures runs every seed. An abandoned seed counts neither as passed nor as a catch. What is lost is a
  second, different failure that was under way. (`--most-failures 0` stops after one seed. It used to run none.)
- `finish` still fails after the same wait, and checks more first. The stuck disk's 50 seeds include the former ten. Bookmarks, dropped sinks and the late decision are only stricter.
- "Was given twice" is a true symptom of `log-acknowledges-early`: two records were acknowledged at one offset.
- From `39240b6` to `68d4a56`, existing tests changed only in names and visibility, and the simulated import announces itself as the real one does.
- `391beb4` lets the story's upgrades accept expired records, so the story cannot notice a wrong refusal of them. That refusal is new, and `retention.rs` tests it.

The exceptions:

- `8b39302` and `a8cb594` no longer demand a watermark after a job's only record, which is the change that they were made for. In return the model forbids
  one, demands one after two records, and meets a leap before any watermark. Once the watermark has moved, its bounds are as before.
- The hunt for `upgrade-skips-fence` now goes on past seeds that fail in another way, like every hunt. It demands the same symptom of the same 20 seeds.

## After the one account of health

Somebody who wrote none of it read every change to a test, a checker or a harness from `5544f23` to `c5c71db`, and to the tests that were new in between.
**Every fault that a test imposed at `5544f23` is still imposed.** No planted bug or crash point is gone, and no test waits for a coverage point that is gone.

| test | now | as strict? |
| --- | --- | --- |
| a client that has lost a zone | loses a second in all, where it waited once for a store | yes: it bounds time, which was only implied |
| a cut that lasts | one stall at most and one generation, for one to four stalls | stricter. A blocked port keeps the old bound on retries |
| a late pre-commit; a file that arrives early | the old stories run, but a sharper one catches each planted bug | yes |
| a lost zone in a crowd; a suspect in a crowd | name the verdict, with the same limits | yes. Trial traffic does not swamp the count: 9,186 and 9,513 bytes |
| the diagnosis of a slow disk | is given the verdict | yes, together with the judge's test of a disk of 400 ms |
| the coordinator's three, the log's staging, `chaos` with mixed faults | moved; an earlier turn for the small user; the former kinds in their order | yes |
| three that gave a script as the job | give programs | one had lost the program that may not be run. **Restored** |
| the log's surplus | skips into a stretch | it had lost the offset past the start. **Restored** |

The log's `slow_links` is unchanged, its `failover` only grew, and the voters' pace had no tests of its own. Of the tests that were new, these had become looser:

| change | now |
| --- | --- |
| `chaos` limped for 10 s at most, and not 40 | 40 s again |
| a fault that flaps could cost a third recovery if none followed, even with the machine still out | only if all workers are back, so that the third was its return |
| "could befall any machine" went from pieces of 800 ms to 2 s, with the rule, and then passed by the excuse for busy machines too | another test pins the rule from both sides, on idle machines |
| a late machine that carries as much as prompt ones was a suspect, and is now excused | **still looser.** If all carry over half of what a link can, pings of 400 ms convict nobody |

The trials went from 64 and 256 s to 40 s on purpose, and their test still bounds them from both sides.

Of the eleven mechanisms, reach, distance, remedy, the voters' pace, the detour, the roll call with its survey, and the bench are deleted, and presence is part of the judge.
Three remain as backstops, whose limit is in the table of timeouts: the coordinator's polls, the workers' pings, and the store client's limit on a call. Each still
acts without a verdict, as does the client's preference after a hedge.

Afterwards the limit for a fault that flaps went back to two recoveries, and the old case of the busy machine was restored: a late machine is a suspect if half of the prompt ones carry as much.
Three unit tests then followed changes of the design. Somebody who had not written them read all three, and planted no bugs. Each is as strict about the new design as it was about the old.

| test | now | as strict? |
| --- | --- | --- |
| a suspect returns only by carrying traffic | a first trial of 16 s, for 10 | yes: out until 0.5 s before its end, and back 5 s later, as before |
| a slow disk concerns only the store | back within 21 s, for 15 | yes: the same 5 s beyond the trial. It never had a lower bound |
| machines that return together | switch 4 s after the last is cleared, and not at once | yes: still one switch, and the wait is pinned to the millisecond. That wait hides whether a complete roster skips the wait for others, which this test used to show |

So the design is slower, and the tests say so: a mended machine is cleared 6 s later, and its workers join 4 s after that.
