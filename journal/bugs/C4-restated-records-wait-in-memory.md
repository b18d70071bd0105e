# C4: what a job restated after an import waited in memory on its way to another worker

**How it showed.** The developer of [spilling](C4-made-up-keys.md) found it by reading. In the simulator, each of two workers emitted all of its 1,000 records before
any arrived. With more than fits, the job could not start from an import. Billing and `jobs/stock` write from the stage that has the state, and were not affected.

**Cause.** A worker restated as part of its restore, before the loop that exchanges records had begun. So nothing held it up.

**Fix.** Restating is now served by that loop, like the records of its stage: in batches, and only while the later stages have room (`serve` in `engine/src/worker/share/mod.rs`,
`engine/src/dataflow/restatement.rs`). A worker goes through its stages from the last to the first, and serves only those after the one that it restates. So no state changes
while it is read, what reaches an operator from earlier ones has the last word, and the latest stage that any worker restates always finds room.
The first barrier may come meanwhile, and waits at the sources. That lets output be parked as in any epoch that is closing, so the restore's own way of parking is gone.

**Test.** In `testing/tests/upgrades/spilling.rs`, `restated_records_wait_for_room_on_their_way_to_another_worker` failed before.
`each_stage_restates_before_it_hears_from_those_before_it_though_the_first_barrier_is_waiting` guards the order, with two stages that restate and more output than fits.

**Cost.** After an import the job counts as running sooner, and its first checkpoint takes that much longer. A worker whose output is over its budget waits for the first barrier,
which comes at most ten seconds after all have restored. No format changes.

**Attack.** Somebody else read the change, and ran it on real processes with 16 MiB a worker. A job restated 2.85 million keys, most of them spilled, as records of 1 KB that changed workers.
No worker took over 127 MB. Epoch 1 had one row for each key, and the totals were right, also with three workers and five kills of workers, a store and a coordinator.
Billing restated 65,000 bills and its held rows exactly, with three kills before its first epoch. Two stages that both restate were only read.
