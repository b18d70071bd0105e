# A staged upgrade acted on the world

**Found by** independent tests of windows and of added jobs, at `2c403a07`.

**How it showed.** Each upgrade was only staged, and most were then cancelled.

- Its shorter `idle_after` closed a window of the old view, and made a punctual record late.
- It had left out a source with `repeats = 'allow'`, whose producers were refused meanwhile. An added job could not go from that option to `dedup_by` at all.
- Its sink took a topic that the old job reads, and no producer could write there afterwards.
- `watermarks` kept a row for its source for ever, as for each source that was renamed or removed.
- `rejects` kept what its source had listed. The manual said so.

**Cause.** The staged program is the new plan with the old one's nodes grafted on. So all that is not in a node's id came from the new plan.

**Fix.** `Parts` carries the serving plan, and that has the say on each of these (`staging.rs`). A sink to a topic which the serving job reads is refused. A staged source's rejects wait in the state that a source in reserve already used for that, and are listed with the switch.

An added job is the exception for `repeats`: it tolerates them only if both plans do. Otherwise a strict new job would pass its admission behind a tolerant old one, and the switch cannot be refused.

The table `watermarks` was declared without deletes.

| option | verdict |
| --- | --- |
| Let a table gain deletes | A file says only how many columns it has, so one more is taken for a column that was added |
| Set the row's time to `NULL` | That is what a source shows whose watermark is held back |
| Filter the rows in queries | Scans, counts and look-ups would each need it |
| A hidden table with deletes, from the raise to version 4 on | Every follower of `watermarks_changes` would have to start again, also where no source ever goes |
| **A new hidden table when an upgrade takes a name away** | It is shown like a changed view, so followers learn that rows are gone from the error that they already handle |

**Cost.** `watermarks_changes` starts again at such an upgrade, and at the first one of version 4 if earlier upgrades may have left rows. The last two fixes need cluster version 4: a worker of version 3 would take the waiting rejects for listed.

**Tests.** `a_staged_upgrade_changes_no_idle_after_and_lists_neither_rejects_nor_watermarks`, `a_staged_upgrade_changes_nothing_for_the_producers_of_the_old_job`, and `an_added_job_goes_from_allowing_repeats_to_dropping_them`.
