# Commands forgot added jobs

**Found by** independent tests of upgrades in SQL, of settings and of the ledger, at `2c403a07`.

## Advice that acted on the first job

A failed upgrade of an added job advised `weir upgrade --cancel`. Typed as printed, that cancelled the first job's upgrade.

Such advice is written in some thirty places, many of them in the job's own program, which does not know the job's name and may be of an earlier release. Passing the name to each would miss those programs, and the next text that somebody writes. The status already appended ", with `--name j`" to one kind of sentence, which helps nobody who copies the command.
So `advice::for_job` completes each such command where it is shown: in a job's sentence, and in the error of any command that was given `--name`.

## A removed job could not be added again

The manual advises removing a job and adding it again. If the job was its topic's only reader and tolerated no repeats, that was refused. The topic takes any producer once its last job has gone, and Weir did not know whether it had taken one.

| considered | why not |
| --- | --- |
| Keep the topic strict after the job has gone | A removed job would have producers refused, and nothing could end that |
| Admit the job if the topic has had no record since | Idempotent producers go on writing |
| Tell from the appends whether a batch had sequence numbers | A piece that mixes producers hides those without |
| Have brokers report such batches afterwards, as they report refusals | A job could be admitted in between, and count a repeat |
| **Have the broker ask first, once** | |

From cluster version 4 such a topic is *still strict*, until a broker sends `AllowRepeats` before it stores the first batch without sequence numbers. That batch waits for two more calls to the voters. A batch that an idempotent producer sends again in a new epoch ends it too, but only when the broker next reports its count.

An independent test of this fix found a fault in it. Rules are kept by a topic's name, so after `weir topic undelete` the mark covered an older topic, which had taken repeats. A strict job was admitted, and counted them. Bringing a topic back now ends the mark (`a_topic_that_is_brought_back_is_not_strict_because_its_namesake_was` in `catalog/src/jobs/tests/topics.rs`).

## The bucket's endpoint could never change

Only the first job's state was checked against a new bucket, so a cluster with added jobs refused any, and counted the endpoint as part of it. Merely allowing the endpoint would have been wrong, since it may lead to a copy that lacks an added job's objects. From cluster version 4 each job that has objects is asked too, and the command that changes the settings is refused if any job has gained an object since.

## `weir_job_running`

It was 1 while a view was catching up, though the manual says that it means that all views have answers. It is now 0 then.

## Not changed

The example of `weir new --sql` is refused beside billing, since both read a topic `prices`, with other records. Allowing repeats in the example would only have each job read the other's prices. Another name would break every program that follows the tutorial.

**Tests.** `advice_about_an_added_job_names_it` and `a_job_that_was_its_topics_only_reader_can_be_added_again_unless_the_topic_has_taken_repeats_since` in `cli/tests/operate/added_jobs.rs`, and `a_cluster_with_an_added_job_reaches_its_bucket_by_another_endpoint` in `cli/tests/s3.rs`.
