# A view gets all of its past, or the upgrade is refused

## The problem

0.2.0 and 0.3.0 let an upgrade build a view from only those records that the log still had, with `--drop 'expired records of TOPIC'`.
A node's id hashed its query, and not the records that it had seen. So a whole and a partial copy of one `GROUP BY` were the same node, and any later view that planned to it got whichever the job had.

Six independent tests in a row found a view that lost its past in silence (U2, V45, V213, V214, V250, [V260](bugs/V260-views-still-lose-their-past-after-a-drop.md)).
Each fix guessed at a fact that nobody had stored: which old view a new one succeeds, and whom a flag was meant for. By 0.3.0 the planner searched five tiers of old state, and the upgrade planned twice and chose by the text of an error.
Even the documented use gave `count(*) = 10` for a view with 1,010 rows, under "All is well".

## What was built

- **No drop lets a backfill lack records.** `expired records of` and `reused ids of` are refused for a job in SQL. `compacted records of` is left only for a running reader, in an upgrade that adds nothing, where it concerns all views alike.
- **The plan depends only on the file.** An unchanged statement keeps its nodes, and any other gets those of a first job. The search is deleted (`past.rs`, `sharing.rs`, `losses.rs` and `conditions.rs`: 652 lines).
  `CREATE INDEX ON view` replaces it. If the job happens to have all of a plain view, as every job of 0.2.0 has, the refusal prints that statement.
- **State of earlier releases is unproved** (`sqljob/provenance.rs`). Their marks are ignored, since V260's last case forges one.
  The plan lists which parts are unproved, and which of those a changed view or sink would use. The upgrade's check judges the second list by the checkpoint: a part is whole if it is new, if the cluster began with it, if it took nothing from a topic directly, or if that topic is still intact.
  What has been proved once stays so.

## Options for the unproved state

| option | verdict |
| --- | --- |
| Refuse every change to a job that may have had a drop | Nothing says reliably whether it has. So this would freeze every job that was ever upgraded and has expired records, even for views that use only its first state |
| Give such nodes new ids, so that a fresh node can stand beside them | A fresh node could be filled only from the log, and the old one is in doubt only if the log lacks records. So it would be refused anyway, and the renaming buys nothing |
| Keep the proof in the checkpoint | Its shape is fixed until cluster version 3, so nothing could be proved before that |
| Keep it in the plan's JSON | Chosen. 0.3.0 ignores the field and leaves it out when it plans, so a job that has gone back to 0.3.0 is unproved again |

The plan names what is unproved among its own parts, and takes as proved only what its forerunners vouch for. A list of suspects that is handed on would miss a part that only the checkpoint has, when two upgrades follow each other with no checkpoint between.

**Limit.** "Intact" means that every partition begins at 0, that the topic is not set to be compacted, and that a second's reading finds no gap. A topic that was compacted once, and whose first gap lies beyond that, would pass. Compaction begins with the oldest records.
