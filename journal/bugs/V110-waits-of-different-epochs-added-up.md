# A sound machine was quarantined for finishing ten checkpoints last

**Found by** the test of [a blocking key](S14-blame-followed-a-blocking-key.md), in seven of eight seeds.

**How it showed.** "m5 alone has waited 10 s for the stores", while an epoch committed every 1.2 s.

**Cause.** The coordinator looks once a second, and takes an unchanged count of steps for no progress. But while a worker waits only for its sinks, its count of writes starts from 0 in each epoch.
A worker that was met at the same point of ten checkpoints in a row thus seemed stuck in one. That needs only checkpoints which fill their interval.

**Wrong guesses.** That [the attempt on K33](S13-a-wait-for-storage-began-anew.md) had caused it, and then that an upload took 10 s behind the operator. The log of commits refuted the second.

**Fix.** Steps are compared together with their epoch (`coordinator/machine/stalls.rs`). It costs nothing.

**Test.** `an_operator_that_blocks_for_one_key_gets_no_machine_quarantined`, seen to fail with all but this fix.
