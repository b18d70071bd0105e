# D1: One machine that reached no other store stopped all commits

**How it showed.** A firewall dropped one machine's connections to the other stores. Its pings passed, and no checkpoint completed for as long as that lasted.

**Cause.** A checkpoint had no time limit, and going on without a machine needed a verdict of the judge, which sees only pings.

**Fix.** Progress is the last judge. Workers say whether they take steps, and whether they wait for storage. If no awaited worker has taken one for 10 s,
the coordinator ends the generation (`coordinator/machine/progress.rs`) and finds the machines that are common to the failures (`coordinator/blame.rs`).
If the recovery then shows that stores and sinks work, the command `LeaveOut` makes them suspects for 20 s, and for longer at each relapse. It is in the catalog, so all
roles follow it, and it outlives coordinators and leaders. If most machines are stuck, nobody is left out, and all are taken back.
A broker whose write is stuck while checkpoints are on time leaves its own machine out (`log/stall.rs`), but only if a small write on new connections is stuck too: without that, a backlog on narrow links had every broker leave in turn. A coordinator that is stuck on the stores only gives way to another.

**Test.** `crates/simulation/tests/progress.rs`: `a_machine_reaches_no_other_store`, `a_leading_broker_without_workers_reaches_no_other_store`, and against too much zeal `nobody_is_left_out_while_all_disks_are_stuck_or_slow`. They were not run without the fix. Both reproductions on real processes stalled for over 70 s before it, and now commit within 14 s.

**Cost.** The voter's journal, the machine's folder, and the protocols of voters, workers and reports have new versions. A machine that is mended stays out for up to 240 s,
and each try of one that is not delays commits by 10 to 20 s. A single worker whose sink takes over 10 s longer than the others' to pre-commit is left out, until the limit has doubled enough.

**Left.** A coordinator that alone cannot reach an outside sink, and fails or hangs in its recovery, does not give way.
