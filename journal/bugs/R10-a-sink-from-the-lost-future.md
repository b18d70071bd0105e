# After a restore, adding the PostgreSQL sink again doubled its rows

**Found by** an independent test of the outside systems. A backup was taken before an upgrade gave the job its first table. After a restore, the upgrade and 100 payments were repeated, and the table had 200 rows.

**Cause.** A database counted as newer if its epoch was above the job's. While the job had no such sink its epochs jumped, so the lost future's lay below.

| option | |
| --- | --- |
| Refuse in `skip` a head above the last epoch given | It comes after the fence, and an undone upgrade rightly leaves the head there |
| Refuse a database with any epoch inside a gap | It would stop, for good, a job that 0.2.0 has already let go on |
| **Compare the sink's last decided epoch with the last that the job gave it** | It needs no knowledge of gaps, and any sink can take part |

**Fix.** `Sink::last_epoch`, judged by `Manifest::check_added_sink` before an upgrade or `weir set`, and in each recovery before any fence. It costs one query while a sink is being added.

**Tests.** `a_sink_that_has_an_epoch_which_the_job_never_gave_it_is_refused_before_an_upgrade_and_after_it`, and `the_last_epoch_is_one_that_was_decided_and_not_one_that_was_skipped_or_only_offered`.
