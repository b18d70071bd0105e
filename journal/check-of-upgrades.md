# A check of upgrades and event time

Somebody who had not written the code tried to break three promises. An upgrade that is accepted runs, and keeps the job's clock, holds and
sinks right. Nothing is decided that cannot be carried out. No result depends on a worker's clock.

## The seed whose last windows never closed

Seed 322 of the story with an import failed once, and passed on later commits, which draw other numbers. It was replayed on its own commit.

An upgrade that added a topic was accepted at about 7 s, and three records were then written to it. The log kept records for one second. The new
program's coordinator held the topic only at about 11 s, and the log had been trimmed at 9.9 s. The job began after the three records, and said
nothing. **So records that were acknowledged after an upgrade was accepted could be lost.** With a real retention it takes a new program that is
slow to start, or a topic whose oldest records are about to expire. No later commit had mended it.

| option | |
| --- | --- |
| the coordinator takes the hold earlier | there may be no coordinator |
| the check takes the hold | the old program lets go of other topics every 5 s, and `--check` should create no topic |
| trim nothing during any upgrade | a stuck job that reads Apache Kafka would fill the log for everybody else |
| **the command that accepts the upgrade names the topics that it adds** | chosen. They need not exist yet, and are kept until the new program has a checkpoint |

With only this commit's change applied to the old one, seed 322 takes the same course up to the upgrade, trims first at 20 s, and passes. A scripted test has the case.

## A source that comes back

If unread records had expired meanwhile, the job skipped them, with a line in its log. Now the upgrade is refused until it has
`--drop 'expired records of NAME'`. The coordinator checks again, since nothing holds Apache Kafka. That second check has no test of its own.

A topic that came back with another id was read from its beginning without a question, so a mirror of the old one would have been counted twice. That now needs
`--drop 'former input of NAME'`. It is a name of its own, since giving up records and vouching that none comes twice are different things to agree to. The coordinator checks this again too,
and both checks have a test. An import of a savepoint had the same hole, for a source that was dropped before the savepoint and that the new cluster's job has. It now needs `--new-input`.

## One bad first record

Before the job had a watermark, a partition's first record was always believed. One from next year made every later record `Late`, for good. One from
1970 made every later record a leap that took 20 days to believe.

A job's only record cannot be judged from the input at all. So some second record has to bear it out.

| option | |
| --- | --- |
| each partition waits for its own second record | one record to each partition would no longer close windows |
| the job waits until its records span `idle_after` | every new job's first results would be a minute late |
| **a second record in the partition, or any other partition, within `most_ahead`** | chosen. A barrier carries the two highest such claims |

Ten leaps in a row now outweigh a first record, which ends the 20 days. Our first version forgot that the record from 1970 also becomes the watermark, by which the
other partitions' first records are then judged. A second test found that.

That test then found an older bug. A partition that believed its leaps went only to the *first* of them. With an `idle_after` of an hour or more, believing takes an hour, so the
next record leapt again. After one quiet night, results were one to two hours late from then on. The partition now goes as far as the leaps lead in ordinary steps.

**Two bad records among the very first are still believed**, if they agree. So is a wrong clock that has a partition to itself for long enough.

The new rule made about one seed in a hundred of the stories with an import fail, and it was on the main branch for some minutes before the campaign was read. In all that we looked
into, the job had read exactly one record, and the story demanded that the watermark follow it. No rule can do that and also refuse one bad record. The story now sends its last event twice
if the job reads only one partition, and demands the same watermark. Its model also demands that one record alone moves nothing, and a stuck clock may now send one event before the
watermark exists, which the story used to avoid.

In those minutes, at `7a1fe16`, seed 0 of the story with a bucket also "waited in vain for the last windows to close", and nobody looked into it until later. Replayed on that commit, it fails at the same
simulated moment each time. The job read one partition, and no event had been sent before the last, so that was the job's only record. With the last event sent twice and nothing else changed, the seed passes.
So it was the story's old demand, and had nothing to do with the bucket.

## Tables that PostgreSQL will not make

An upgrade that added a table whose name was taken in the schema, or with a column called `xmin`, was accepted. The job then could not start until somebody went back.
The check now makes the tables in a transaction that it rolls back, sent as one message, so a checker that freezes holds no lock.

## Advice after a failure

After three failures the status advised draining a machine, whatever had failed. A recovery now records whether a source or a sink caused it, as it did for the job's code, and the advice follows that.

## What held

On three machines with PostgreSQL 15, and a job with windows over two topics:

- The sink was added, dropped and added again. No prepared transaction was left, and no window appeared twice.
- `weir set postgres.schema` while the job had no sink was accepted, and the upgrade that would have written there was refused.
- An upgrade, a rescale and a change of settings at the same moment all completed.
- A row with a number of 39 digits stopped the job before the decision, the status named the column, and an upgrade got it going.
- An upgrade dropped the sink while PostgreSQL was down. It waited and said why. The server came back on another port, `weir set` led there, and the upgrade and a waiting savepoint completed.
- A savepoint taken after a source was dropped started a new cluster with other partitions and workers, and with that source again. The watermark and an open window came along.

## Campaigns

`weir-simulation run --story` now runs each of the five stories. Seeds 700,000 to 700,799 passed in each, after the change to the story above, and so did
710,000 to 710,599 after the last change to event time.

The test of crash points then failed for another reason. A change to billing's list of contracts and prices had just given it a `serde(from)`, so billing refused every upgrade.
Billing now vouches for those three states.

## Not checked

Upgrades beside a real Apache Kafka, machines killed during the steps above, and real clocks that are wrong.
