# Blame followed a blocking key (K37), and a starved worker was found late or never (K36)

An [independent check of health](attempts-on-health.md) found them: the first by reading, the second on real processes.

## An operator that blocks for one key

**Cause.** Its worker is slow for each record and uses little processor time, like a starved one. The machine was quarantined, and the key moved on to the next.

**Fix.** A machine is quarantined only if its worker's timers are far later than the others'. Otherwise the job only tries without its workers, and it keeps its other roles (`coordinator/machine/sidelining.rs`).
If another worker turns slow meanwhile, the cause follows the job. The first is taken back, and such slowness accuses nobody until none has been seen for four minutes. Late timers still do.

**A failed attempt.** An earlier one quarantined the first machine for the try. Its test failed a minute later, for [a bug of its own](V110-waits-of-different-epochs-added-up.md).

**Cost.** If the job's code begins to block on a second machine during a try, for reasons of that machine, the job stays on both. A new coordinator tries again.

**Test.** `an_operator_that_blocks_for_one_key_gets_no_machine_quarantined` in `crates/testing/tests/busy.rs`.

**Open: the try costs a recovery.** Code that blocks on one machine only, as on a slow name server, looks just the same until the records are moved, and `the_job_goes_on_without_a_worker_that_gets_little_processor_time`
rightly demands that the job leaves that machine. So no rule can spare the try. `an_operator_that_blocks_for_one_key_costs_no_recovery` is expected to fail.

## A worker that hardly runs

**Cause.** The rule needed six slow answers in one generation. The more starved a worker was, the longer those took: 2 s each in the run that showed it.

**Fix.** One answer of over 100 ms and four times the usual is enough, if the watchdog is late for over a sixteenth of the time, and four times as much as the others'. It must still last for 5 s while output is late.

**Test.** `a_worker_that_hardly_runs_is_found_by_its_second_answer`, a unit test in `coordinator/loads.rs`. It was not run on the old rule, and the real run was not repeated.

## A job's only worker

**Cause.** Workers were only compared with each other. A fixed limit had been rejected, since it would blame one machine after another on a computer that is crowded all over.

**Fix.** The try above ends that chase. So an only worker now has fixed limits: a quarter of its answers over 100 ms, and timers late for a sixteenth of the time. The job then tries the spare worker.

**Test.** `a_starved_worker_is_found_though_it_is_the_only_one` was an expected failure.

**Open.** Stops of under 30 ms in a broker, a store or a coordinator get no verdict: `a_job_that_is_behind_loses_a_machine_that_is_starved_in_very_short_stops` is expected to fail.
No fix was tried. A lower limit would bring [K34](S14-short-waits-convicted-sound-machines.md) back, so processes would have to report how little they run. A starved majority is, as documented, how the cluster is.
