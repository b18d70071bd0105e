# Old views serve until the new ones are whole

## The problem

A changed view answered "catching up" for as long as it read its topic again, and one that failed answered with its error. The old view was kept up to date all that time, in a reserve that nobody could read.

## The design

An upgrade that changes a view or a sink runs a program with all parts of both jobs (`sqljob/staging.rs`). The new outputs hold their changes back, as any view without an answer does. The catalog keeps two more programs: the new job alone, and the old one alone (`catalog/job/staging.rs`).
A worker says in which checkpoint all new views have an answer, and the command that completes that checkpoint switches. `CancelStaged` takes the other program. Both end the staging, so they cannot both happen.

All options were weighed by reasoning.

| question | chosen | not chosen |
| --- | --- | --- |
| One program or two? | Two, at the price of a second recovery. The new job then has nothing of the old: no memory, no topic that it still reads, no sink that it still owns | One, which shows its reserve and then its own views. A removed topic would be read until the next upgrade, and the serving views would have the little memory of a reserve |
| Who switches? | The checkpoint's own command, for the generation and the epoch that the worker has named | The worker's command. Checkpoints overlap, so the new program could start from the one before, in which its views are not whole |
| Is the second program checked? | No. The first declares its tables and topics too, and either successor only drops parts | At the switch. Nobody is there to hear a refusal |
| Which upgrades are staged? | Those that give a view's name or a sink's topic another table | All. Adding or renaming a view would pay a second recovery, and has nothing to serve meanwhile |
| An upgrade during a staged one? | It replaces it, is planned after the job that serves, and keeps the staged outputs that it has too | A refusal. Correcting a failing view would then start every other backfill again |
| Do new names show before the switch? | No. An epoch lists the views of one file, and `weir status` names the staged ones | As catching up, which I built first. The promise checker tells a job by its views' names, as any tool may, and would have taken the old views for the new job's |
| Does `weir upgrade` wait? | Yes. Scripts take its end, and then an answer without an error, for the new view | To return at once, which is `--detach` |

**A plan must know which job it follows.** A table's name passes only to a direct successor. If the job switched while a plan was being made, that plan would take up the old tables again, which have missed epochs. So the catalog counts upgrades, switches and cancellations, and refuses a plan for another count (the planted bug `plan-outlives-a-switch`).

A renamed view without a key cannot take its old self's state while that serves. It borrows the rows instead, as any new reader does.

## What it has not replaced

The reserve, `EndReserve` and `order_trial.rs` stay. Cluster version 2 cannot store a staged program, its upgrades are promised a way back, and a reserve that runs at the raise runs on. At version 3 no new reserve is planned once that has ended. All three can go with version 2.
The drop `way back` stays for good: it is how an operator switches to views that fail.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a name that is dropped, renamed or used again | A removed view serves until the switch. A new name appears with it. A follower of `_changes` is told of the switch, and not of a cancellation |
| a backup and a restore | Both successors are in the catalog. A restored job says again when it is whole |
| expiry and compaction | The hold covers both jobs. If a backfill loses records the job stops, and a cancellation takes over at once |
| a rescale, or a crash | The staged outputs are state like any other. A word from a generation that is over switches nothing |
| a rolling upgrade | It needs cluster version 3 |
| a sink that the upgrade removes | The staged program closes it, and the new job takes over after that |
| a full disk | Both jobs' state is stored, and the rows of the new views once more until the switch |
| the command given twice | The same file keeps its staged outputs. A second cancellation is refused |
| a second job, or few rights | The staging is the job's own. The commands need the right to change the cluster |

The story `meeting` runs a job in Rust. The storm of `sqljob/tests/storm.rs` draws staged upgrades and cancellations among crashes and rescales, and `checks/upgrades` does so on real processes, with PostgreSQL as its judge.
