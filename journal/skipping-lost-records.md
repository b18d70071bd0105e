# A job skips lost records by a command, and a table lists them

## The problem

A job that had stopped at compacted records went on by `weir upgrade --drop 'compacted records of TOPIC'`. Afterwards nothing showed that its results lacked anything. One that had stopped at expired records could not go on at all.

## The design

`weir skip-lost` stores a permission in the catalog, and fences the generation. The next one finds what is gone and notes it. The command that completes its first checkpoint lists those rows and uses the permission up (`catalog/job/lost_records.rs`).

| question | chosen | not chosen |
| --- | --- | --- |
| Who finds the ranges? | The coordinator, as it resumes the source | The command. It would need the job's offsets and connections, and compaction could take more before the job read on |
| When are they listed? | With the checkpoint | When they are found. A generation that then died would leave rows for an epoch that has the records, if they were brought back |
| How exact is a row for compaction? | One for a partition, from the first missing record to the last | One for each gap: there can be millions, and each reader of the ledger is sent all rows. A column with the count would change `SELECT *` for all |
| Beside a restore's jumps? | In one table, but in another list of the catalog | In one list. Every reader may pass a jump, so a backfill would pass these too |

The drops for a source that comes back stay, since the upgrade's check has to refuse before any job runs. They now write the same rows. The kinds of `--drop` are one enum, `Waiver`. The catalog still keeps their text, which programs of 0.3.0 read.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a name that is used again | The rows stay. A recreated topic's offsets lie above them |
| a backup and a restore | The rows are in the catalog, with the checkpoint that they belong to |
| expiry and compaction | A later loss stops the job again. A backfill that meets skipped records is refused, or stops |
| a crash, or the command given twice | The permission lasts until a checkpoint is complete. A second one finds nothing, and says so |
| a rolling upgrade | It needs version 3 and a program of this release. Until then the old drop works, and lists nothing |
| a job that writes to PostgreSQL | Only the ledger's `log_gaps` has the rows. Readers of PostgreSQL's take its highest epoch for the latest restore |
| a second job, or few rights | The permission is the job's, and the table lists the first job's rows. The command needs the right to change the cluster |

It is not in the story `meeting`, whose job never loses its hold. `sqljob/tests/losses.rs` draws crashes around it.
