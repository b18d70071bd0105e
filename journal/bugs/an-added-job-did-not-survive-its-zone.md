# An added job did not survive its zone

**Found by** independent tests of added jobs under faults, and of restores, at `2c403a07`.

| how it showed | cause |
| --- | --- |
| A machine died with one of a job's two workers. The status called the cluster whole, the other worker's zone was lost, and the job stopped for good | A process left a machine that was drained, but never one that was down. The status looked only at the first job |
| After two drains and a rescale, all of a job's workers were in one zone | A smaller job kept the first of its list, and zones were looked at only when a process was added. Widening `--machines` moved nothing either |
| A restore onto one machine left a job without any process, and said nothing | The machine got ports for the first job's workers alone, and placement gave up in silence |
| After `weir job add` was refused for a typing error, other jobs were refused for ten minutes | The draft in which the program was checked kept its ports |

| considered | why not |
| --- | --- |
| Only have the status say "not whole" | The runbook says to wait until it is whole, and it never would be without a drain |
| A process in every zone | Half as many again, for up to 100 jobs, and a second lost machine brings the same question back |
| Judge by the job's own sessions | A job whose program crashes would move from machine to machine, and would keep the cluster from being whole |
| Refuse a rescale or a drain that leaves a job without ports | An added job would stand in the way of billing, or of replacing a dead machine |
| Take ports from the largest job | That sends one job through a recovery for another's sake |
| Give a draft no ports | It would still count among the 100 jobs, and keep the cluster from using Apache Kafka |

**Fix.** From cluster version 4, `spread` moves the fewest processes that bring each role into two zones. It runs after every placement, and at a tick once a job has lacked a stand-in for 15 s. The status asks the same function as the catalog, `PlannedJob::lacks_stand_in`, at every version. When ports are scarce, each job gets a coordinator and a worker before any gets the rest, and the status names a job that lacks some.

A local restore gives its machines ports for all jobs. Any other restore is refused if a job would have no process. `weir job add` removes its draft unless the program was accepted, and stops waiting for a first checkpoint once the job has stopped.

**Cost.** A job with two or more workers goes through a recovery when one is replaced. A process does not go back when its machine returns.

**Tests.** `catalog/src/jobs/tests/places.rs`, and `a_job_that_is_refused_keeps_no_ports` and `a_restore_onto_fewer_machines_has_ports_for_every_job` in `cli/tests/operate/added_jobs.rs`.
