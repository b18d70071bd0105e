# The catalog keeps jobs by id

## The problem

A cluster is to run several jobs. The catalog of 0.3.0 had one `job`, one `ledger` and one `log.output`, and about 70 commands and queries reached them
by name. Every other change to the catalog would have had to be redone once those moved, so they moved first, with one job and no visible change.

Two things bound the design. Programs of 0.3.0 go on sending bare commands. And until `weir raise-version`, a voter of 0.3.0 must read every entry and snapshot that a newer voter makes.

## The design

- `Catalog.jobs` maps a `JobId` to a `JobSlot`: the job's coordinator and checkpoints, its tables and epochs, and its output to topics. The first job has the id 0.
- The ledger's version, pins and retired extents stay with the cluster, as `Readers`. One pin then keeps all that a query may read, in any job.
- A command that concerns a job implements `JobCommand`, and is given the id. Queries have `JobQuery`. A blanket implementation makes each a plain command for the first job.
- The envelope `InJob` carries the id. For the first job it has the bytes of the bare command. For any other it is new in cluster version 3.
- The envelope is checked once, before the command runs. If the job is missing, the outcome is `NoSuchJob`, whatever the command is. So no reply needed a new variant,
  and a removed job's processes cannot even allocate an extent. `Meta::in_job` ends its work at that outcome, as `Meta::pursue` does when it is overtaken.
- Ids come from a counter. Like those of sessions and extents, it skips ahead by a random step with each timeline, since a history that was lost may have given out the next ids.
  It does so only from version 3 on, because a voter of 0.3.0 would not.

## Options

| question | option | why not |
| --- | --- | --- |
| where the id travels | a variant `InJob(JobId, Box<AnyCommand>)` of the list, as first proposed | Envelopes could nest. Each `match` on a command, such as the one that decides how long a reply waits for witnesses, would see the envelope and not the command |
| | in the session | An operator's tool and a ledger node serve several jobs with one session |
| | a field of the submission, with a default | A voter of 0.3.0 would skip the field and change the first job. Queries have no submission |
| | in `Context` | Queries have no context, and events would name a job that they do not concern |
| which commands concern a job | a mark in the list of commands | A forgotten mark would silently change the first job. A `JobCommand` gets its id from the trait |
| the stored format | a map of all jobs from version 3 on | That needs two writers and two readers. The first job stays where 0.3.0 has it, and `later_jobs` is a field that 0.3.0 skips |
| | leave the first job's fields in `Catalog`, and add a map | The compiler would not have found the places that assume one job |
| | `#[serde(flatten)]`, to spare listing the fields in `stored.rs` | It buffers the whole value while decoding, and the ledger's runs can be 100 MB |

The first proposal had no answer for a job that is gone, and none for ids after a restore.

[several-jobs](several-jobs.md) has what was built on this.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a name that is used again | A job's id is never given out again |
| a restore | Every job's generation jumps, and ids skip. See `jobs/tests.rs` |
| a rolling upgrade | Entries and replies keep their bytes. A snapshot has one more field, which is empty before version 3 |
| a command that is given twice | The kept reply is looked up before the job is, so a repeat gets the first answer even once the job is gone |
