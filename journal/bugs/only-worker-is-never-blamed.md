# A job whose workers were all on one machine never left it

**How it showed.** Seed 52000409 of `--story changes`, at `6ce34e4`. The job had been rescaled to one worker, whose machine then reached no other
store. Nothing committed for as long as that lasted, though the spare worker was idle on a sound machine.

**Cause.** Nobody is blamed if most machines at work are stuck, and one of one is most. So the rule of progress did not apply to such a job.
Also, after the coordinator had taken everybody back, it took its own wait for the time that other workers had needed, and allowed 30 s in place of 10.

**Fix.** If the job runs on one machine, the machines of all fit workers count (`find_culprits` in `engine/src/coordinator/machine/progress.rs`).
As ever, another machine must first pass the probe. `try_with_everyone` starts the whole wait anew.

**Test.** `simulation/tests/found.rs`: `the_spare_takes_over_from_an_only_worker_that_is_hindered`, seen to fail without the fix.
`the_planned_worker_takes_over_from_a_spare_that_is_hindered` is the case of the seed, which failed without it too; that script was not run without it.

**Cost.** None.
