# A release runs beside the one before, and no older one

## The problem

Stored data must open for ever, but running processes need not mix for ever. We had been keeping both promises for 0.2.0, and could test only the first:
the stored clusters leave out their programs, and the tests' "other releases" are today's program with one digit changed.
So no test had ever run today's code beside a real older release. A review counted 26 files with a case for 0.2.0.

## What we chose

A rolling upgrade starts from 0.3.0 at cluster version 2, with a program of 0.3.0. Anything older comes through a stop, and its backup through a restore and then `weir upgrade --job`.

| where to refuse | what we did |
| --- | --- |
| in the catalog, when a process registers | No. Old journals have such registrations, and must replay as they were applied. The catalog refuses them only from version 3 |
| by raising the oldest cluster version to 2 | No. The stopped cluster of 0.2.0 is at version 1, and would not start |
| in the machine that takes the request | No. During an upgrade that machine runs the old release |
| **in `weir restart`, and again in `weir check-machine`** | Chosen. The first refuses before any work moves. The second covers an operator whose command is still the old one |
| **in the supervisor, before it starts a program** | Chosen. It asks each program's copy for `--version`, once |

A backup with a program of 0.2.0 is restored as it is, and the restore says that the job waits for `weir upgrade --job PATH`.
We first built an option, `weir restore --job`, that wrote the new program into the restored catalog, and refused the restore without it. It saved real machines one command.
We took it out before any release had it. It was a second way to change a program, and the only one that checked nothing beforehand, and the refusal kept the log and the ledger from somebody who had no new build at hand.

A savepoint of a program of 0.2.0 is now reported without a program, as one of 0.1.0 always was. So the rule that lets a rebuilt program export it needed no second case.

## The wrong guess: there was little to delete

We expected to delete most of those 26 cases. We deleted one: servers no longer answer a program that cannot name its deployment. The others are needed for other reasons.

| what stays | why |
| --- | --- |
| the branches for cluster version 1, in the catalog, the log and jobs in SQL | Old journals replay through them, and a cluster that came through a stop runs at version 1 until it is raised |
| the hashes of 0.2.0's prints in the planner, topics without a noted edition, old batches of state, and 0.2.0's merge in PostgreSQL | They read what 0.2.0 stored |
| the extra payloads of `Notice` and `Shipment` | 0.3.0 sends them, and a job in SQL has workers of both releases during a restart |
| `CompleteCheckpoint::answers` as an option | Old journals lack it |
| asking whether the cluster is a copy before a look-up or an export | The program may be lost |
| the name `weir-witness-restored-ID` | 0.3.0 documented it, so users may have granted rights on it |
| the catalog's refusal of a program of 0.2.0 at version 3 | A program without `weir::main` does not answer `--version` |

So the change adds more lines than it removes. What it gains is that the untested mixture can no longer be run.

## The real 0.3.0, upgraded under load

[checks/rolling](../checks/rolling/README.md) has the steps. The old program was built from the commit `release: 0.3.0`, and the new one at optimisation level 1, unless the table says otherwise.
The computer had 32 cores and a load of 80 to 300 from other work, so the waits are upper bounds.

| run | records a second | first round | last round | longest wait for an epoch in each |
| --- | --- | --- | --- | --- |
| billing, 3 machines | 2,000 | passed, with a lag of 3.5 s at p99 | passed, 1.9 s | 3.2 s, 1.9 s |
| billing, 5 machines, a bucket, the job first | 2,000 | the audit passed, and **a restore failed** | passed, 2.0 s | 2.8 s, 2.1 s |
| SQL, a bucket | 1,000 | passed | passed | 5.8 s, 10.4 s |
| SQL, 27 workers, the job first | 1,000 | passed | passed | 3.6 s, 22.7 s |
| SQL, with the optimised build of `b9d69718` | 2,000 | | passed | 2.8 s |

Each run had 90 to 132 retries of old batches, and each retry was answered and stored nothing.
The two long waits of the last round fell in runs during which the computer's load reached 300. We did not look into them further.
At that load, both billing runs were too slow to finish their steps before their load ended, and so judged nothing. The table has their repetition with a longer load.

The first round found one fault. A restore failed with "File exists" if the job and a savepoint had the same program from two folders, which a rollback of the job can bring about.
Both map to one copy, and the restore created that twice. It had nothing to do with the versions, and no test had combined a savepoint, a rollback and a restore.

We had expected faults where the two releases' workers share a job in SQL, above all with 27 workers, where 0.3.0 uses relays and this release does not. We found none.

These were run by hand, with the real 0.3.0:

- A secured cluster was upgraded under `weir load`, and `weir verify` found every bill right.
- A cluster that writes to PostgreSQL was upgraded, rolled back, upgraded again and raised, and passed the audit. A first run failed `repeatable-reads` from epoch 7 on, before any upgrade, because we had left the auditor at `READ COMMITTED`.
- `weir restart` refused the stored cluster `sql` of 0.2.0 under 0.3.0, and took it after `weir raise-version`. It also refused a program that gives 0.2.0's versions, and so did the restore of its backup, at that time.

Not run: the real 0.2.0, for which today's program with its versions stands in; a job that reads Apache Kafka; a job in Rust other than billing; and real machines under systemd.
