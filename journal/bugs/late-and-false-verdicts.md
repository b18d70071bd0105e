# Four late or false verdicts, which other seeds showed

Each change of timing gives the simulator's tests other seeds. These failed after one. Each test was then run on 60 to 200 seeds, unchanged.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A coordinator's machine that reached no store was left out only after 25 s | The coordinator gave way after 12 s, and its successor took as long again to find that machine's worker | Once the probe has passed elsewhere, the coordinator tries it itself. If that fails, it leaves its machine out as it gives way | `a_coordinator_that_finds_its_own_machine_second_leaves_both_out`, `a_worker_whose_output_is_stuck_is_not_excused_by_its_other_writes` |
| A voters' leader that was mostly stopped took over 10 s to convict itself | It counted every third tick's nap, and its ticks took half a second | It counts one for each 300 ms. What is usual follows two naps in a row, so it is still not the first to stand out when all are stopped | `a_machine_that_is_mostly_stopped_is_found_though_all_are_short_of_processor_time` |
| With all machines stopped in one rhythm, one had "a slow disk", or was "short of processor time" | A prober's stall is taken at the end of its round, which may always fall between two stops | The naps, which see the stops, excuse a disk's wait and a ping's too | `nobody_is_a_suspect_while_all_are_stopped_in_one_rhythm` |
| During repairs on narrow links, a machine with 400 ms of delay got no verdict | A small trial transfer that met a repair's queue was multiplied by 16, and excused waits of 500 ms | The quickest witness says what a burst may take | `a_machine_that_is_slow_during_repairs_gets_its_verdict` |

**Cost.** Where most machines wake late, a ping must wait twice as long as their processes do to count as late.

**Left.** In about one seed of 40, the first two tests' firewall harms nothing for many seconds: the job goes on committing, so nobody is left out within their limit. The second test was wrong to count that time,
and failed for it after two more changes of timing. Its 20 s now run from the start of the last epoch that was committed, and it passes 128 seeds.

**Attack.** The first fix was run on real processes. A coordinator's machine that reached no store was left out after 14 s, and one that did not reach PostgreSQL after 22 s.
No coordinator left its machine out by this rule while PostgreSQL was locked, paused, killed or cut off for all, for 35 s each. One sound machine was still left out then, by the older rule for two cures within ten commits.
But the fix has a false verdict of its own. With each of PostgreSQL's answers 1 s late for all, two or three sound machines were left out in turn, in each of three runs.
The probe may take 10 s elsewhere, and the coordinator's own then has only 5 s before it counts as failed. With answers 0.4, 0.8 or 2 s late, nobody was left out. The other three fixes were only read.

**A bug of the first fix.** A tester of that fix made PostgreSQL's answers 1 s late for all, and one coordinator's machine after another was left out. Its own probe began only once the others' had passed,
and so had less time. It now also begins with theirs. `no_machine_is_left_out_for_a_sink_that_answers_all_slowly` in `testing/tests/sinks/out_of_reach.rs` failed before.

**Attack on that.** With PostgreSQL's answers 1 s late for 100 s, nobody is left out now. Nor was anybody in 200 s with each answer late by 0.55 to 1.65 s at random, which is about the probe's limit.
In that run the status gave an epoch one behind the readers' in three looks, within about a second (P69). That was not traced. A machine that alone cannot reach its sink was not tried again.
