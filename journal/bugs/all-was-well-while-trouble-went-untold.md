# All was well, while trouble went untold

**Found by** an independent test that followed the manual as an operator would, and ran the example alerts over real scrapes with promtool, at `2c403a07`.

| how it showed | cause | fix |
| --- | --- | --- |
| Two machines had under a minute left on their certificates, and the status gave no warning. Afterwards it said to start machines that were running | It looked only at the certificate of whoever asked, which `weir credentials renew` always renews first | Each machine reports its own. A machine that answers only with a refusal of TLS is named, with that refusal |
| "All is well" stood above an added job that had stopped | The sentence was about the first job alone, on purpose | If nothing else is wrong, it names an added job that fails, has stopped or is behind |
| No alert fired while the bucket was away | Since the job rides out an outage, the lag no longer shows one, and no metric did | `weir_bucket_failing`, and a rule for it |
| No alert could fire for a cluster that was never backed up | The age of no backup is left out, as every unknown is | A rule for the metric's absence |
| An added job's floor stood still, with no alert | The tables' metrics were gathered for the first job | They are gathered for all. The stored table of a view that is gone has no floor metric any more, since no command could have silenced its alert |

We considered putting added jobs among the status's `problems`. Scripts read that list to decide whether the cluster is fit, and an added job is promised to hold nothing else up. So only the sentence and its level change.

**Cost.** On a secured cluster, a machine that refuses a connection is asked a second time, within the same second. The voters' machines query the ledger once for each job in SQL every ten seconds, while they are scraped.

**Tests.** `the_status_names_a_machine_whose_own_certificate_ends` in `cli/tests/operate/transport.rs`, the two tests of added jobs in `console/sql_job.rs`, the rules' cases in `http/alerts-test.yml`, and `status_shows_an_outage_of_the_bucket_though_no_job_runs` in `cli/tests/s3.rs`.
