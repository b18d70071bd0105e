# D1: One machine that reached no other store stopped all commits

**How it showed.** A firewall dropped one machine's connections to the other stores. Its pings passed, and no checkpoint completed for as long as that lasted.

**Cause.** A checkpoint had no time limit, and going on without a machine needed a verdict of the judge, which sees only pings.

**Fix.** Progress is the last judge. Workers say whether they take steps, and whether they wait for storage. If no awaited worker has taken one for 10 s,
the coordinator ends the generation (`coordinator/machine/progress.rs`) and finds the machines that are common to the failures (`coordinator/blame.rs`).
If the recovery then shows that stores and sinks work, the command `LeaveOut` makes them suspects for 20 s, and for longer at each relapse. It is in the catalog, so all
roles follow it, and it outlives coordinators and leaders. If most machines are stuck, nobody is left out, and all are taken back.
A broker whose write is stuck while checkpoints are on time leaves its own machine out (`log/stall.rs`), but only if a small write on new connections is stuck too: without that, a backlog on narrow links had every broker leave in turn. A coordinator that is stuck on the stores only gives way to another.

**Test.** `crates/simulation/tests/progress.rs`: `a_machine_reaches_no_other_store`, `a_leading_broker_without_workers_reaches_no_other_store`, and against too much zeal `nobody_is_left_out_while_all_disks_are_stuck_or_slow`. With the rules turned off in a temporary build, the first failed. The second passed, since its victim led no partition.
It now picks a leader, and demands that a machine is left out. A like case without the broker's rule left partitions unbilled. Both reproductions on real processes stalled for over 70 s before it, and now commit within 14 s.

**Cost.** The voter's journal, the machine's folder, and the protocols of voters, workers and reports have new versions. A machine that is mended stays out for up to 240 s,
and each try of one that is not delays commits by 10 to 20 s. A single worker whose sink takes over 10 s longer than the others' to pre-commit is left out, until the limit has doubled enough.

**Attack.** On the simulator, with the rules on and off. Where the fault was then lifted and the ledger judged, nothing was lost or counted twice.
It found that a machine which alone cannot reach an outside sink could stop all commits, and that the rules did harm when all stores were very slow, or the bucket was away.
Three patches for the latter each left a hole: any failing request to the bucket, even a delete, excused every machine; a coordinator's probe was too small to show that large packets are lost; and its
other probe outlived its lead. The second fix, below, replaces them.

Of three machines, a coordinator's that reached no other store cost 32 to 60 s. Two different faults in one zone, and clusters of two and three with the other faults, cost under 40 s.

Two machines that reached no other store stopped all commits: the first one's term of 20 s ended before the doubled limit found the second. Machines that are found with no commit between them
are now left out together (`both_machines_of_a_zone_reach_no_other_store`, seen to fail first).

## The second fix: ask another machine

**Cause.** A coordinator cannot tell from its own requests whether it is cut off, or a system is down for all. And errors, unlike waits, were always put down to the job.

**Fix.** There is one probe (`coordinator/probe.rs`). Before any wait is held against a machine, the coordinators of other machines make a write of 2 KB to the stores and the bucket. It must take
a twentieth of the wait at most, and the wait must go on for 5 s after that (`machine/wait.rs`). That comes before the generation ends, so an outage for all costs no recovery.

- The coordinator's own recoveries and commits are such a wait, whether they hang or keep failing. For those, the others also try the sources and the sinks. It then gives way. Each coordinator that leads without
  a checkpoint doubles its successor's patience. It also gives way if all workers are on its machine and stuck: seed 181 of `seeds_in_which_nearly_all_state_spills_pass` showed that, with lost large packets.
- A machine that ends three generations with an error is tried without, but only its workers (`machine/strikes.rs`), since the job may well be at fault. If that is the cure twice, the machine is left out.
- A broker makes the same small write, and holds the checkpoints to the same twentieth. With 2.5 s of allowance, one seed of `nobody_is_left_out_while_all_disks_are_stuck_or_slow` left a sound machine out.

**Test.** In `progress.rs`, `a_bucket_that_refuses_deletes_excuses_no_machine`, `a_machine_does_not_reach_the_bucket` and `a_coordinator_without_workers_loses_large_packets_to_the_stores` were seen to fail first.
So were the three tests of `crates/testing/tests/sinks/out_of_reach.rs` that were expected to. Against too much zeal there are `an_outage_of_the_bucket_costs_no_recovery_whenever_it_begins`,
`no_machine_is_left_out_for_a_sink_that_fails_all` and `commits_that_take_long_everywhere_get_done`. The case of seed 181 has a unit test of the state machine, which was not run without the fix.

**Cost.** The coordinators' protocol is `WJR6`. A commit or a recovery that takes over 10 s on every machine is begun anew by up to a few coordinators, until the patience has grown: that can treble it, once.
While a sink without `check` is down for all, or the job is refused for good, coordinators take turns, ever more rarely. A job that keeps failing is tried on fewer workers, by turns.
The broker's rule stays apart from the coordinator's, since the log knows nothing of the engine.

## The attack on the second fix

Three failures of seeds had vanished when other changes reshuffled them. Stories that aim at their cases were run over more seeds, and two causes were still there.

- **A coordinator that found its own machine stuck only gave way.** Its successor knew nothing of that, and by then a machine that had been found first was back. Of 60 new seeds of
  `both_machines_of_a_zone_reach_no_other_store`, three committed nothing for a minute. It now leaves its machine out, along with those found before, once other machines have shown that the stores,
  the sources and the sinks work. All pass now. `a_coordinator_that_finds_its_own_machine_second_leaves_both_out` was seen to fail first.
  The cost: if a sink without `check` hangs for all, and only the coordinator's machine has output for it, that machine is left out for 20 s.
- **Any write of a worker counted as a step of its checkpoint.** A worker whose pre-commit was stuck went on with the next epoch, and its archives with writing to the bucket, so it never seemed stuck.
  Of 200 seeds of `the_coordinators_machine_is_hindered_while_nearly_all_state_spills`, four failed so. Once the state is saved, only the sinks' own writes now count (`worker/snapshot.rs`).
  `a_worker_whose_output_is_stuck_is_not_excused_by_its_other_writes` failed in 6 of its 16 seeds on earlier code with the same way of counting.
- **Lost large packets on the coordinator's machine** are half of those 200 seeds, and none of them failed. The seed that had shown it could not be replayed, so its cause stays inferred.

Beside the suite, 340 seeds of these aimed stories were run. No campaign of new seeds was, for want of time.

## A stuck worker hid its machine's stuck broker

**How it showed.** In one seed of `a_worker_whose_output_is_stuck_is_not_excused_by_its_other_writes`, the machine was not left out within 20 s.

**Cause.** Its broker was stuck first, and its worker had nothing to write for 9 s. The broker's rule needed a checkpoint that was on time at the *end* of its wait. By then the worker held them up, and the coordinator's wait had only begun. So the two waits added up.

**Fix.** A checkpoint that was on time at any point of the wait has shown that others can write, and the broker remembers that (`log/stall.rs`).

**Test.** `a_stuck_broker_is_left_out_though_checkpoints_stop_a_little_later` in `progress.rs`, seen to fail first. The seed that showed it has since been shifted by other changes.

**Cost.** If a broker is stuck alone for some seconds and then all stores are, its machine is left out for 20 s.

## The third fix: within the minute

- **Machines of one zone that got stuck one after another** stopped commits for over a minute, since the limit doubles with each that is found. A zone may also have any number of them.
  So once a second machine of a zone is found with no commit between, the whole zone is left out (`coordinator/blame.rs`), if that is at most half of the machines.
  `the_machines_of_a_zone_get_stuck_one_after_another` was seen to fail first. The cost is that the zone's sound machines stay out for as long.
- **A coordinator's machine that did not reach PostgreSQL** cost 58 s. A login gives up after 10 s, just before it would count as stuck. So the worker failed, the coordinator took 12 s to give way, and its successor tried
  that worker three more times. An error that comes after a checkpoint has waited for 5 s now counts as all three (`machine/strikes.rs`). `calls_that_time_out_leave_a_good_part_of_the_minute_to_spare` in `out_of_reach.rs`
  allows 45 s, and was seen to fail first. It was not run again with a real server. The cost is one more planned change after a single slow error.

**Attack.** Two short outages of a sink, for all machines alike and any time apart, left a sound machine out. Each ended a generation with one slow error, and the job then committed without that machine because the sink was back.
A second such cure counted as proof, and the first was never forgotten. It now is once that machine has taken part in ten commits (`machine/strikes.rs`). Two outages that are closer can still cost it 20 s outside.
`no_machine_is_left_out_for_a_sink_that_fails_all_again_and_again` in `out_of_reach.rs` failed first in each of its seeds.
The rule for zones was only read. It cannot leave the job without workers, since suspects are used when there are no others.
