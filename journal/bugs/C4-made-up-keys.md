# C4: made-up meters or prices stopped billing for good

## How it showed

With a budget of 64 MiB and 1 GB of address space, 6 million made-up meters, or 12 million prices, aborted the worker at every
replay. An honest reading behind them was never billed.

## Cause

Only archives were held to the budget. A table had no bound, and `docs/billing.md` lets the job refuse no meter and no price.

## Fix

One mechanism in the engine (`dataflow/spill.rs`, with its API in `pipeline/spilling.rs`): a table with an archive beneath it, saved as one
state. All five of billing's tables use it, the broadcast price list too.

- A key's value is the table's if that has one, and otherwise the archive's. A key that is used comes back into the table. If only the
  store knows it, its records wait, as they do for any archive.
- Entries leave at a barrier, just before table and archive are frozen for the same checkpoint. If together the tables have more than
  the budget, the largest give up their oldest entries, down to three quarters of it. At one and a half times the budget the worker asks for
  the barrier at once. The worker's log says which table spills.
- Until a table first spills it has no archive, and an access costs one more branch.
- Held usage now carries its contract, so releasing it needs only a price. Before an epoch with new prices ends, `Setup::revisit` reads
  through the held usage that has spilled, for what has a price now. That price is in memory, since it came in this epoch. ([Large values](C4-large-values.md) needed more.)
- Each worker spills its own copy of a broadcast table. All are restored from the first worker's. The others only name their files.
- Look-ups and exports show table and archive as one. An imported export goes straight to the archive once the table is full.

At first all that one epoch worked on had to fit, and a price releases all of its held usage in one epoch. With 3 million meters on one tariff, and a
budget of 64 MiB, that took the worker from 300 MB to 2 GB. An epoch that is closing cannot be cut short, so each thing that grew now has a way out:

- **Held usage** that has spilled no longer comes back into the table. `dataflow/revisit.rs` reads it in steps, and gives the job one meter at a time, as fast as
  the next stage has room. What is left of it goes straight back to the archive.
- **Bills** may spill while the epoch closes, once the tables have twice the budget (`Setup::spill_early`). A bill now saves what the open epoch has posted. The same
  kind of read then writes the rows of those that have spilled. A key that the table has is skipped, so each is written once.
- **Rows** are parked in the stores once they take the whole budget (`ledger/src/write/parked.rs`), and are read back one part at a time for the pre-commit, to the ledger or to PostgreSQL.
  So are the rows that an import restates, [also if they change workers first](C4-restated-records-wait-in-memory.md).
- **A restore** knows what the old owners' tables took. If this worker's share is over twice its budget, it moves them into the archives a piece at a time.
- **The status** says that the job has outgrown its budget, and on which workers, until ten minutes after a table last spilled.

## Test

- `testing/tests/upgrades/spilling.rs`: `most_keys_leave_memory_and_each_still_counts_once_through_a_crash` counts the values in memory, and
  `an_upgrade_an_export_and_an_import_keep_what_has_spilled`. They use the new API, so they cannot run on the old code.
  With a budget so large that nothing spills, the first fails: all 48,000 values are in memory at once.
- `simulation/tests/changes.rs`: `seeds_in_which_nearly_all_state_spills_pass` runs the storm against the oracle with room for 100 to 1,600
  bytes of tables, and with rescales, imports or a bucket. `those_seeds_notice_spilled_state_that_is_overlooked` plants two bugs. The other
  stories spill too, in about one seed of six.
- `testing/tests/upgrades/revisits.rs`: `one_price_releases_more_than_fits_in_memory` bounds values, and failed before.
  `what_it_releases_makes_more_state_and_output_than_fit_in_memory` also bounds output, and fails if only
  early spilling or only parking is taken out. In `spilling.rs`, `one_worker_takes_over_from_many_without_loading_all_that_they_had_in_memory` failed without its fix.
  `the_last_write_of_a_key_wins_though_earlier_ones_were_parked` is in `ledger/tests/simulated/overlap.rs`, and `a_job_that_is_beyond_its_budget_says_so` in `cluster`.
  `cli/tests/operate/parking.rs` takes parked rows to PostgreSQL, with and without room to prepare.
  The story above must reach early spills, parking and such restores, and catches two more planted bugs in them.
- The same 3 million meters are now released with 451 MB at most, and no more slowly. The auditor passed twice more on `backfill`, with 400,000 and
  600,000 meters, 16 MiB a worker, all prices late, a rescale to a third of the workers or less, and killed workers. Its limits on lag and on gaps were off: the worst lag was 62 s.
- That story first made the whole budget so small. One seed then took over 300 s to cover the log, since an epoch had room for one row of
  output. Now only the tables' room is cut, and output has what it has in the other stories.
- The auditor passed on 300,000 meters with 16 MiB a worker, a killed worker and a rescale, while three tables spilled.
- The first reproduction now bills the honest reading, after meters and after prices, and the worker stays under 300 MB. It still counts one abort, at the
  start: it lowers the limit of a running worker, whose allocator has reserved more than that already. One early run of it ended with a reset
  connection. That was never explained, and both of its forms have passed again since, without one.

## Cost

- Within the budget, a worker with 800,000 meters took 0.06 to 0.07 cores against 0.04 to 0.07 before, on a computer too busy to tell
  them apart. Its memory and its profile were alike.
- Beyond its budget a worker is slower. One took in about 130,000 new keys a second on a busy computer.
- Each epoch with a new price reads all held usage that has spilled.
- Tables may take one and a half times the budget, beside what archives and output take. Each table that has spilled may take another half
  for filters, at two bytes a key. With more keys than that, each new key costs a read of about 40 KB.
- An epoch in which bills spill early reads all bills that have spilled. Parked rows are written twice. After a restore into the archives, every key's first use is a read.
- `Setup::revisit` takes one more closure. A saved bill has one more field. The checkpoint has format 8, and the coordinator's report `WJR6`.
- A key that has spilled keeps a few bytes in the store after it is removed.
- Billing's states are of another kind, and `tariff join/held` has another shape, so an upgrade from the older billing job is refused.
  An upgrade that turns a `State` into a `Spilling`, or back, is refused too.

## Left

- A value is in memory whole. One meter or tariff with all 4.8 million periods takes 120 MB or more, on every worker if it is a tariff.
- A history's open intervals are imported in memory, a part at a time, as before.
- A sink of the job's own keeps an epoch's output in memory, unless it has a `Sink::make_room`.
- `State`, windows and timers do not spill.

## Attack

Somebody else read the first change line by line against `docs/billing.md`, and found no way to a wrong, missing, late or doubled row.

- 900 new seeds of the story with little memory passed.
- The auditor passed on `backfill` with 160,000 meters and 16 MiB a worker. All prices and 40% of the contracts came after the usage, while
  the job went from two workers to three, lost one, and went to one. Every table spilled. The worst lag was 10.3 s.
- The story's first form, with a whole budget of 100 to 1,600 bytes, hides no bug of spilling. Of 380 seeds none wrote a wrong row. One did
  not cover the log in 300 s: it committed a tiny epoch every 60 ms, and passed when given longer. The least budget that can be set is 16 MiB.
- In one more of those seeds the log took no new record for a minute, while the job went on committing. Three of five machines had been asked to
  drain and a fourth's disk failed, and that machine's broker chose the failed store again every second. It was not traced further.
- `testing/tests/upgrades/revisits.rs`: `a_long_read_of_what_has_spilled_is_not_taken_for_a_stall` has one worker read for over 25 s.
- Exports, and imports of them, were only read.

A third person attacked the batches, early spills, parked rows and restores into the archives, and found no wrong row. Log lines that were added for the purpose showed
which of these each run took. That matters: with 16 MiB, 400,000 meters on three workers parked nothing. In all runs each meter had usage in two months, all prices came late,
and six workers became one or two before that.

- The auditor found every row exact in three runs that took all of those paths. Just after rows had been parked, there died: a worker, and at the replay a store (550,000 meters);
  all coordinators, and later two stores (400,000); a worker that wrote to PostgreSQL and a bucket (280,000).
- The longest gap between commits was 24 s. The worst lag was 93 s, 12 s and 26 s. The first run shared four busy cores with the third, and its input had backed up before any price came.
- The last run's savepoint was imported with 16 MiB, once by another program for the ledger, and once for PostgreSQL, and the worker was killed when it had parked
  restated rows. Both times all 433,828 bills and all held usage were as in the old cluster, each written once.
- A cluster and an export of `cd1716a`, whose bills lack the new field, were refused untouched.
- The test of one price had been given smaller batches and queues for its second stage. Its first form is back beside that, and passes.
- The tests of parked rows' order and of the status each failed when that was broken on purpose.
- With the first three tries of every revisit's scan broken off, `revisits.rs` and 100 seeds of the story passed. One more seed was too slow for the story's limit:
  it went on committing, but the pauses between tries made its epochs take up to 3.7 s.
- Only read: a rescale, which waits for the checkpoint and so never meets parked rows. Rows are parked in one write, of 1 GiB
  with the default budget, and that counts as one step. If it takes over ten seconds the worker may be left out, until the limit has doubled enough.
