# A38: after a savepoint's import, the ledger lacked the bills that did not change again

**How it showed.** Of two accounts in a savepoint, only the one that got another reading had a bill in the new cluster's ledger.

**Cause.** An export holds the job's state and not its output, and a job writes a row only when it changes.

**Fix.** An operator says with `restate` what each entry of a state stands for (`engine/src/pipeline/restating.rs`). A generation that starts from epoch 0 calls that for
every key before it reads a record, so the first epoch has all such rows, once, whatever crashes. Billing restates `bills`, with nothing `posted`, and `held`. So does `jobs/stock` its table.

Making every key count as changed would need no help from a job. But it would bring all that has spilled into memory, and a job that passes changes on to a sum, or
to a table without a key, would count them twice.

**Test.** `a_cluster_that_starts_from_a_savepoint_lists_the_bills_and_held_readings_that_do_not_change_again` in `cli/tests/operate/upgrade.rs`, and
`the_first_epoch_after_an_import_restates_each_key_once_though_most_have_spilled` in `testing/tests/upgrades/spilling.rs`. Both fail with the fix switched off. The first reproduction passes.

**Cost.** The first epoch after an import holds all those rows in the workers' memory, whatever the budget, since no epoch may show only some bills.

**Left.** The old `rejects` and `intervals` stay in the old ledger. They list the records of the old log, and the state does not have them all. Another job's tables
start empty unless it calls `restate`: only the job knows which rows its state stands for.

**Attack.** Nothing broke. A savepoint of 4 million bills and a million held meters was imported on four busy cores, and 2,000 of the keys changed in or just after the first epoch.
Each time the totals were exact, and each key was in that epoch once.

| into | first epoch after |
| --- | --- |
| one worker | 12 s |
| three workers with a budget of 32 MiB, with four kills during that epoch. Each took 250 MB | 9 s |
| PostgreSQL, with three workers | 75 s |

So the first epoch takes as long as the sink needs for all those rows. An import with `--history` writes no row, as `billing.md` demands.

**The other jobs.** A tester later found that Nexmark's q4 did not call `restate`, so after an import its table lacked each category that had sold nothing since. Nor did `jobs/skew` or the template of `weir new`.
All three now do. `after_a_savepoints_import_q4_lists_the_categories_that_sell_nothing_more` in `jobs/nexmark/tests/queries.rs` shows it for q4, and step 8 of the tutorial for the template.
