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

**Left.** What the attack found.

**Attack.** On the simulator, with the rules on and off. Where the fault was then lifted and the ledger judged, nothing was lost or counted twice. This is open, and its tests are expected to fail:

- **A machine that alone cannot reach an outside sink can stop all commits.** If calls fail, that counts as the job's own fault, and nobody is left out or gives way. If they hang, the job goes on,
  unless it is the coordinator's machine and has no worker (`crates/testing/tests/sinks/out_of_reach.rs`).

The fix made it worse when all stores were very slow or full: coordinators gave way in turn. With 8 s for each disk operation, commits were 21 minutes apart, and 2 without the rules.
A coordinator now gives way only if a store that the catalog finds fit does not answer a request that needs no disk. Before that, `the_job_creeps_on_while_all_disks_are_very_slow` failed, and so did the older
`a_checkpoint_is_held_open_for_longer_than_every_timeout` and `a_checkpoint_whose_files_were_collected_is_refused`. And an outage of the bucket that began in the middle of a checkpoint cost a recovery
(`an_outage_is_reported_and_waited_out_with_no_recovery`), so no wait counts while the coordinator's own requests to the bucket fail.

`nobody_is_left_out_while_all_disks_are_stuck_or_slow` passed only by the luck of its seeds. It failed on 6 of those from 10 to 40, and on seed 3 once other changes had reshuffled them:
a worker that is unlucky among slow stores is left out. So a worker is now left out for a slow write only if a small one from the coordinator is prompt (`coordinator/probe.rs`), and the test runs 40 seeds.
Of three machines, a coordinator's that reached no other store cost 32 to 60 s. Two different faults in one zone, and clusters of two and three with the other faults, cost under 40 s.

Two machines that reached no other store stopped all commits: the first one's term of 20 s ended before the doubled limit found the second. Machines that are found with no commit between them
are now left out together (`both_machines_of_a_zone_reach_no_other_store`, seen to fail first).
