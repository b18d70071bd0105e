# V231: without a job, the status did not show a bucket's outage

**Found by** the project itself, which had listed it among the known issues.

**How it showed.** In a cluster without workers, or one that awaited its import, the status did not mention a bucket that was away, though old log could not be read.

**Cause.** Only the coordinator's report carried the bucket's errors.

**Fix.** While there is no job, the machine of each broker asks for an object that does not exist, every 5 s (`cluster/src/machine/bucket_watch.rs`). Three failures in a row are a problem in the status, with the machines' names.

| option, by reasoning | why not |
| --- | --- |
| Brokers report their own failed requests | They have no way to the status but a new command of the catalog. And an idle broker would say nothing |
| The status asks the bucket itself | An operator's computer need not have its keys, or reach it |
| A trial write | A copy of a cluster must leave the bucket alone. So a bucket that only refuses writes still shows only in the brokers' logs |

**Cost.** One request every 5 s for each broker of such a cluster. A machine of 0.2.0 makes none.

**Test.** `status_shows_an_outage_of_the_bucket_though_no_job_runs`, in `cli/tests/s3.rs`. The former program failed it, and said "All is well".
