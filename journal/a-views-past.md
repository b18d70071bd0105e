# A view gets all of its past, or the upgrade is refused

## The problem

0.2.0 and 0.3.0 let an upgrade build a view from only those records that the log still had, with `--drop 'expired records of TOPIC'`.
A node's id hashed its query, and not the records that it had seen. So a whole and a partial copy of one `GROUP BY` were the same node, and any later view that planned to it got whichever the job had.

Six independent tests in a row found a view that lost its past in silence (U2, V45, V213, V214, V250, [V260](bugs/V260-views-still-lose-their-past-after-a-drop.md)).
Each fix guessed at a fact that nobody had stored: which old view a new one succeeds, and whom a flag was meant for. By 0.3.0 the planner searched five tiers of old state, and the upgrade planned twice and chose by the text of an error.
Even the documented use gave `count(*) = 10` for a view with 1,010 rows, under "All is well".

## The design

**A view is its query over its sources. A source is its topic from a start. Both are in the file.** The start is hashed into the source's id, and ids are Merkle hashes, so every node has it.
A whole and a partial `GROUP BY` are now two nodes, and no node needs a mark. V260 cannot be written in this model.

## What was built, in order

- **No drop lets a backfill lack records.** `expired records of` and `reused ids of` are refused for a job in SQL. `compacted records of` is left only for a running reader, in an upgrade that adds nothing, where it concerns all views alike.
- **The plan depends only on the file.** An unchanged statement keeps its nodes, and any other gets those of a first job. The search is deleted (`past.rs`, `sharing.rs`, `losses.rs` and `conditions.rs`: 652 lines).
  `CREATE INDEX ON view` replaces it. If the job happens to have all of a plain view, as every job of 0.2.0 has, the refusal prints that statement.
- **State of earlier releases is unproved** (`sqljob/provenance.rs`). Their marks are ignored, since V260's last case forges one.
  The plan lists which parts are unproved, and which of those a changed view or sink would use. The upgrade's check judges the second list by the checkpoint: a part is whole if it is new, if the cluster began with it, if it took nothing from a topic directly, or if that topic is still intact.
  What has been proved once stays so.
- **Starts** (`sqljob/starts.rs`), several sources of a topic, and `weir.view_sources`. The check (`catch_up/history.rs`) prints the source that would do.
- **A view without a key lends its rows** (`lending.rs`), and takes them along when it is renamed. So every materialized view can give its past.
- **A backfill has its own reader** (`backfill.rs`).
- **`ALTER … SET (inherited = 'allow')`** lets new readers and sinks take an unproved view as it is.
- **The catalog fences the end of the reserve** ([V215](bugs/V215-the-reserve-went-after-the-way-back-was-accepted.md)).

## Who looks a start up

| option | verdict |
| --- | --- |
| The planner, which stores offsets in the plan | It has no connection to the log, and a first job is planned on every machine before there is one. The plan would also depend on more than the file |
| No look-up: a filter on each record's timestamp | Nothing could then be skipped, and no offset could be checked against expiry |
| The coordinator, when it first meets the source, as a note in the checkpoint | Chosen. The id hashes the time as written. The upgrade's check looks it up too, and stores nothing |

The same note has where the topic began at the job's first read. 0.3.0 took that for 0, so it could never read a topic again that it had first found with expired records.
The note is not named by the topic's identity. A restore changes that, and the time would be looked up again when its records may have gone. The engine clears it when the input is another.

A look-up that lands on a partition's first record proves nothing if earlier ones have expired. Taking it all the same would let `start_at = '2020-…'` lack six years in silence, so it is refused.
**Wrong guess.** I then let any earlier record that is left vouch for those that are gone. An independent test of SQL broke that twice: by one late record at a partition's beginning, and by a time that lands just after a compacted gap. Timestamps are the producers' own.
Now only the catalog's peaks of expired timestamps vouch, which queries of the log use too. On Apache Kafka nothing does, so there a topic that has lost records takes only `start_offsets`, which the refusal prints for that time. Any gap before the answer refuses a time too.
**Wrong guess.** A trial first read from the oldest record and from just before the answer, for seconds each, and took silence for proof. It missed a lone gap far from both. Now all before the answer is read, up to where the catalog says that compaction has got, which in most topics is nowhere.
Apache Kafka keeps no such fact, and a topic's policy may have been another, so there it is all of it. The coordinator takes the time that it needs. The upgrade's check has 20 s, and then refuses with the offsets for that time.

The same test found three more. A first job's source with a start passed compacted records, since the engine excuses all of those at a first read: it now excuses only those before such a start.
`weir.view_sources` gave 0 for a source that 0.3.0 had begun later, and now gives `NULL`. And a later start did not move the reader of a job that had stopped at expired records. It now does, once no source in reserve needs them. The upgrade's check does not know the job's offsets, so it still accepts such an upgrade with a reserve, and the status then names the drop.

## How a view without a key gives its rows

| option | verdict |
| --- | --- |
| A keyed node, `Materialize`, before its table, sinks and readers | The first design, and not built. These are the largest views, and each row would be kept twice, or the table's state would need a new format and a migration across an exchange. Views of 0.3.0 would gain nothing until then |
| Read the view's own state, which counts the copies of each row | Chosen. No new state, and it works for views that earlier releases made |

That state lies downstream of its readers' inputs, so an operator beside the node reads it through an alias, in the first epoch. The view buffers its changes meanwhile: making it wait could deadlock, since it shares a stage with the new views.
Readers' projections no longer merge through such a view, or they would pass its node by. A view that has left out a row of over 4 MiB lends nothing, so the checkpoint says which views are complete.

The checkpoint also says which nodes were served so. Without that, the next generation would read the topic for them as well (the planted bug `loan-is-forgotten`). The same holds for a replay that began before the cluster version was raised.

**Wrong guess.** I let any renamed view without a key take over its old state. Seven tests then read views too early, since their marker `SELECT 1` no longer waited with the others. Only views whose rows come from the log need it.

## The backfill's reader

The first design gave every batch an audience, so that live rows would pass new parts by until the cursor had arrived. That is not needed after a source: all operators take changes in any order.
So a kept source gives history up to a fixed offset, and its new parts take live rows at once. Only a new source needs order, for its ids and its rejects. There the backfill chases the job's reader, drops what it reads beyond that, and hands the partition over. Neither reader ever pauses, and the checkpoint keeps one position as before.
While it chases, the partition reports the backfill's append time, or ids would expire by the live one. While records keep coming the backfill gets one read in eight, and otherwise all.

With 6 million records and 500 ms epochs, a view was added that reads them all again. An unchanged view's worst lag was 3.0 s on 0.3.0, and 0.6 s now, against about 0.6 s before the upgrade.
The new view took 5.2 s and 7.8 s. Each ran once, on a busy computer, and only 0.3.0 was fully optimised, so the second pair says little.

## The test

`checks/upgrades` now draws starts, second sources, an index, readers of views, twins and renames, lets records expire four times as often, and follows the refusals' advice. PostgreSQL judges each source's records from its start.
It also has a model of when state will do, so a needless refusal is a finding. On 0.3.0 it excuses just the views that an upgrade with a drop adds or changes. Seed 4 with 20 steps then finds V260: a view loses a column, with no drop, and its sum for one key falls from 102 to 80. That was one of eight seeds.
Seed 6 showed a misled follower, on 0.3.0 and on this release. I first blamed a race with the old job's last epoch, and closed that. The cause was my model: a filter of a grouped view has a key, and the follower took it for one without.
Three seeds stalled at a topic's second deletion, on both releases. The test sent each try on a new connection, and the log refuses a connection's first request as delayed.

## Unproved state

| option | verdict |
| --- | --- |
| Refuse every change to a job that may have had a drop | Nothing says reliably whether it has. So this would freeze every job that was ever upgraded and has expired records, even for views that use only its first state |
| Give such nodes new ids, so that a fresh node can stand beside them | A fresh node could be filled only from the log, and the old one is in doubt only if the log lacks records. So it would be refused anyway, and the renaming buys nothing |
| Keep the proof in the checkpoint | Its shape is fixed until cluster version 3, so nothing could be proved before that |
| Keep it in the plan's JSON | Chosen. 0.3.0 ignores the field and leaves it out when it plans, so a job that has gone back to 0.3.0 is unproved again |

The plan names what is unproved among its own parts, and takes as proved only what its forerunners vouch for. A list of suspects that is handed on would miss a part that only the checkpoint has, when two upgrades follow each other with no checkpoint between.

Reading an unproved view by name cannot simply be allowed. A query that joins `recent` with a plain view of the same groups would get `recent`'s node twice, which is V260 again. So readers go through a node that has the view's name, and the proof stops only there.
The mark is a statement of its own, since a view's stored hash covers all of its text. The price is that such a view cannot be renamed.

**Limit.** "Intact" means that every partition begins at 0, that the topic is not set to be compacted, and that a second's reading finds no gap. A topic that was compacted once, and whose first gap lies beyond that, would pass. Compaction begins with the oldest records.

## Where it meets other features

| it meets | what happens |
| --- | --- |
| a name that is dropped or used again | Nothing goes by a view's name but its table. A topic that is made anew forgets its looked-up starts, and `start_offsets` then count in the new one |
| a backup and a restore | Starts are in the checkpoint, and do not depend on the log's identity. A restore with a start was tried by hand, and has no test |
| expiry and compaction | The job's hold follows the backfill's position. Apache Kafka can still delete records under it, which stops the job until it goes back |
| a rescale, or a crash | Each partition's position and end of history are in the checkpoint. A loan is made again unless the round's first checkpoint is complete |
| a rolling upgrade | Starts, second sources and marks need version 3, and so do loans and the second reader. An index, a rename and the proof need only the plan, which 0.3.0 runs |
| a second job, or few rights | `weir.view_sources` is of the one job, and open to whoever may read |

## What is left, and how I would build it

1. **Old views serve until the new ones are whole** [now](staged-upgrades.md).
2. **A running reader that has lost records** [has its command now](skipping-lost-records.md).
3. **A changed source could take over its predecessor's ids** (V160). It is refused now. `Duty::id_space` is the place: keep the old space if the id's columns and every `NOT NULL` and type are unchanged, and replay as a kept source does, through the old one's `repeats`.
4. **`earlier records of`** could go by the topic's identity.
5. **`weir explain` could warn** of groups that no named view gives out, since only the very same query can use them once records have expired. A plain version would warn of nearly every join.
6. **`copying.rs` and `may_lack_*`** serve only an upgrade that 0.3.0 planned with a drop. Delete them with cluster version 2.
