# A restore misled your own PostgreSQL, in two ways

Both lie in what the sink does between a restore and its first epoch. The tests are in `testing/tests/sinks/postgres/restores.rs`.

## A revoked grant came back

**Found by** an independent test of the clients and connectors, at `2c403a07`.

**How it showed.** `bills` was dropped with `CASCADE` while the cluster was down. After a restore it came back with the grants of default privileges, so a role whose right had been revoked read it again. If the whole schema was missing, the job never started.

**Cause.** After a jump, `note_gaps` ran `CREATE OR REPLACE VIEW` for every keyed table, to bring the views of 0.1.0 up to date. It ran before `restore_views`, and so made a missing view without taking its grants away.

**Fix.** Replacing is now a step of its own, `tell_of_losses`, which comes last. It reads from `pg_depend` which views do not look at `lost_epochs`, where it used to infer that from a count of rows. Changing the order alone would have left a race with a `DROP`, so `View::replace` first reads the view in the same transaction, and fails if that is missing.

**Cost.** One more query in each recovery.

**Test.** `a_view_that_is_missing_at_a_restore_comes_back_without_grants`.

## A reader of `rejects` was not told

**Found by** an independent test of the ledger.

**How it showed.** A reader had seen a reject of an epoch that a restore then lost. Its next query, for `epoch >` that epoch, gave no rows and no error. The ledger gives `72000`.

**Cause.** Only the `_changes` views had the row for each gap that fails whoever gets as far as it.

| considered | why not |
| --- | --- |
| Give tables without a key that same row | `SELECT * FROM rejects` would fail for ever after a restore. Nothing has expired there |
| Give that row `NULL` cells and no error, unless `epoch` is compared | A view cannot see its reader's condition. It can only see which rows pass |
| Compare two branches with a window function or a join | The server pushes a condition down only where that cannot change the result, so any pure form is blind |
| Keep a note in an advisory lock or in `setseed` | One is slow to read back, and the other belongs to the reader |
| **A row for each end of a gap, and a note in a setting** | |

**Fix.** A condition that begins inside a gap lets the gap's last epoch through, and not its first. The first row leaves a note with `set_config`, and the last one fails without it. The note is cleared when a scan begins, or `epoch <= 50` would excuse a later `epoch > 50` of the same transaction. The other cells of these rows are volatile, so that `reason = 'x' AND epoch > 812` does not drop them before they are looked at.

**Cost.** `set_config` is not allowed in a parallel query, so a query of such a view is never parallel. That is why a view gets this form only once the database has a gap. We have not measured what that costs a large table.

**What is left.** A bound that comes from a join does not reach these rows, and gets no error. A condition such as `epoch % 2 = 1` can get the error without need, and `SET weir.expired_changes = 'skip'` helps then.

**Test.** `a_table_without_a_key_fails_only_the_reader_who_has_seen_a_lost_epoch`.
