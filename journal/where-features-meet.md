# One story in which features meet

## The problem

Of over 200 bugs in 0.2.0 and its fixes, most needed no fault. They lay where one feature met another: a topic that was recreated under a consumer, a savepoint beside a backlog, a copy beside its original.
The simulator had twelve stories, each with one feature among faults. None deleted a topic, named an epoch or restored an older backup, and none could have: billing's oracle knows of one history only.

## Options

| option | |
| --- | --- |
| Add the operations to billing's story | Its readers and producers run all the time and assert that nothing ever goes back, so a restore of an older backup fails them. Not built |
| Record all calls, and search for an order that explains them | Operations on one name could then overlap. But a failure would say only that no order exists. Not built |
| **A small job of its own, and one actor for each thing** | An actor does one operation after another, so the model is exact at each step, and is a few maps. Actors overlap with each other and with the storm |

## How it works

`simulation/src/meeting/` has it. The job keeps a count and a sum for each key, and every record has its own number, so any record that is lost or doubled shows.

| actor | draws |
| --- | --- |
| two topics | create, write, grow, change retention, delete records, hold, delete, and a consumer that keeps its offset through all of it |
| epochs | name, drop, and read the newest, a past or a named one, also in a long transaction |
| savepoints | take, delete, and look up a key |
| upgrades | add or drop an operator with state |
| settings | the interval, and the retention of the log and the ledger |
| machines | rescale, drain, remove, restart |
| backups | one pass after another, each checked |

Between rounds the cluster may move by a final backup, go back to any older backup of any incarnation, or stand still while a copy runs. A backup is a clone of the model, and a restore puts the clone back.
So a new feature that adds to the model is covered by all of those without more work. What clients remember is kept apart, and no restore takes it back: the highest offsets and epochs, and the consumer's place.

## What it found

Its first run, before topics' offsets went on above their names, had 15 seeds fail because an offset was given out again, which was that open bug. It has found two new ones, in [restores](bugs/W4-a-restore-went-below-an-earlier-one.md) and in [recreated topics](bugs/a-late-batch-came-back-in-a-recreated-topic.md). It also noticed when a later fix made holds outlast their topic, which its model had to learn.

Each of these bugs was then planted, and the seeds were run from 0 until one failed:

| planted bug | like | first seed | what showed |
| --- | --- | --- | --- |
| a recreated topic begins at 0 | [L5](bugs/L5-consumer-outlives-its-topic.md) | 1 | an offset is given out again |
| a copy sweeps its original's objects | [that bug](bugs/reincarnated-copy-swept-the-original.md) | 1 | the original's topics cannot be read |
| a final backup is claimed twice | [R9](bugs/R9-a-final-backup-stayed-final.md) | 4 | two clusters go on without a jump |
| a savepoint ignores the backlog | [R13](bugs/R13-a-savepoint-lacked-records.md) | 5 | it lacks acknowledged records |
| a hold misses an added partition | [V8](bugs/V8-hold-misses-a-partition.md) | 10 | held records are deleted |
| a restore knows of no other | [R8](bugs/R8-an-older-backup-went-below-used-offsets.md) | 37 | an offset is given out again |

A seed covers about three simulated minutes.

## Wrong guesses

- **The first copies halted their originals,** in 7 of 32 seeds. A copy runs on the original's machines and ports, and a session of the story that had heard from the copy was still saying goodbye. The story now waits for those before it stops a cluster.
- **A consumer was told "out of range" in a partition that had never lost a record.** A restore had made its offsets jump, and a short retention then passed over the gap. The gap stands for records that may have been lost, so the model now allows that, for topics with a short retention only.
- **A restore of the first incarnation's backup went below the third's offsets.** The story had given its restores no record of earlier ones, which real computers keep. Without one, that is a limit in the guarantees.

## What the simulator does not run

The simulator's clusters have no credentials, and its ledger nodes run no SQL. Giving them logins would have covered the log's rights only, and not the ledger's, which are checked in the SQL server.
So [checks/meeting](../checks/meeting/README.md) is a story of the same kind on real processes. One operation follows another there, while processes are killed and paused.

| feature | in the simulator | on real processes |
| --- | --- | --- |
| rights by topic and table | | grants, changes and removals, and restores with the users of then or of now |
| several jobs | add, rescale, upgrade, outgrow a budget, hang, remove, add again | add, remove, add again, and read as a limited user |
| look-ups | the ledger's short path against a scan | prepared statements that outlast renames |
| `weir.wait_for` | | after each sale, and for a record that a restore has lost |
| a backup's moments | any that is kept | any that is kept |
| undelete and purge | yes | yes |
| floors | three kinds of table | a materialized view |

Its first run stalled for two minutes, because its storm had killed the machines' own processes, which nothing starts again. That was the story's mistake.

## New seeds before 0.4.0

The aim was 10,000 new seeds on the final code. **It was missed:** 3,100 were run to the end, on a candidate a few fixes before the release. All would take about 30,000 CPU-seconds, and the computer had five to nine cores to spare for 40 minutes.

| story | at `2c403a07`, from seed 5,000,000 | at `b9d69718`, from seed 6,000,000 | CPU-seconds a seed |
| --- | --- | --- | --- |
| `backups` | 180 | 200 | 5.0 |
| `bucket` | 280 | 300 | 2.3 |
| `changes` | 30 | 200 | 3.1 |
| `few-zones` | 20 | 300 | 1.6 |
| `growth` | 20 | 200 | 2.8 |
| `import` | 20 | 200 | 2.3 |
| `import-in-parts` | 20 | 200 | 2.1 |
| `large-zones` | 20 | 100 | 3.3 |
| `little-memory` | 20 | 200 | 2.9 |
| `meeting` | 460, of which 1 failed | 100, of which 1 failed | 6.3 |
| `moves` | 130 | 200 | 2.6 |
| `moving-votes` | 20 | 100 | 2.4 |
| `next-release` | 20 | 200 | 2.2 |
| `offloading` | 280 | 300 | 2.5 |
| `plain` | 30 | 300 | 2.4 |
| all | 1,550, of which 1 failed | 3,100, of which 1 failed | 3.1 |

- Seed 5000498 found [a fault of the log](bugs/a-late-batch-came-back-in-a-recreated-topic.md), which `b9d69718` has fixed.
- Seed 6000050 found a fault of the model. The storm filled a disk, and an added job stopped, as the manual says that it does. The model knew only of stops for a small budget. It now allows the other cause after a storm that has filled a disk, and the same seed passes.

On real processes, seeds 0 to 7 of `checks/meeting` passed, each with about 30 faults and three restores. Seeds 2 to 4 ran before the log's fix. With the job's name left out of the check of rights, seed 0 failed.

## What it does not cover

- Topics are changed by the catalog's commands, and not over the Kafka protocol. A request that timed out may take effect later, which no exact model can follow. The log's own stories have those.
- A copy never runs at the same moment as its original, and has no storm. One that shares the bucket is drawn only if the job's state is on the stores, since the original's job would be refused there.
- It has no consumer groups with members, and no compaction. `checks/upgrades` is the seeded test of upgrades in SQL, on real processes.
