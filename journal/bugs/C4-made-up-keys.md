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
- Entries leave only at a barrier, just before table and archive are frozen for the same checkpoint. If together the tables have more than
  the budget, the largest give up their oldest entries, down to three quarters of it. At one and a half times the budget the worker asks for
  the barrier at once. The worker's log says which table spills.
- Until a table first spills it has no archive, and an access costs one more branch.
- Held usage now carries its contract, so releasing it needs only a price. Before an epoch with new prices ends, `Setup::revisit` reads
  through the held usage that has spilled, and brings back what has a price now. That price is in memory, since it or the contract came in this epoch.
- Each worker spills its own copy of a broadcast table. All are restored from the first worker's. The others only name their files.
- Look-ups and exports show table and archive as one. An imported export goes straight to the archive once the table is full.

## Test

- `testing/tests/upgrades/spilling.rs`: `most_keys_leave_memory_and_each_still_counts_once_through_a_crash` counts the values in memory, and
  `an_upgrade_an_export_and_an_import_keep_what_has_spilled`. They use the new API, so they cannot run on the old code.
  With a budget so large that nothing spills, the first fails: all 48,000 values are in memory at once.
- `simulation/tests/changes.rs`: `seeds_in_which_nearly_all_state_spills_pass` runs the storm against the oracle with room for 100 to 1,600
  bytes of tables, and with rescales, imports or a bucket. `those_seeds_notice_spilled_state_that_is_overlooked` plants two bugs. The other
  stories spill too, in about one seed of six.
- That story first made the whole budget so small. One seed then took over 300 s to cover the log, since an epoch had room for one row of
  output. Now only the tables' room is cut, and output has what it has in the other stories.
- The auditor passed on 300,000 meters with 16 MiB a worker, a killed worker and a rescale, while three tables spilled.
- The first reproduction now bills the honest reading, after meters and after prices, and the worker stays under 300 MB. It still counts one abort, at the
  start: it lowers the limit of a running worker, whose allocator has reserved more than that already.

## Cost

- Within the budget, a worker with 800,000 meters took 0.06 to 0.07 cores against 0.04 to 0.07 before, on a computer too busy to tell
  them apart. Its memory and its profile were alike.
- Beyond its budget a worker is slower. One took in about 130,000 new keys a second on a busy computer.
- Each epoch with a new price reads all held usage that has spilled.
- Tables may take one and a half times the budget, beside what archives and output take. Each table that has spilled may take another half
  for filters, at two bytes a key. With more keys than that, each new key costs a read of about 40 KB.
- A key that has spilled keeps a few bytes in the store after it is removed.
- Billing's states are of another kind, and `tariff join/held` has another shape, so an upgrade from the older billing job is refused.
  An upgrade that turns a `State` into a `Spilling`, or back, is refused too.

## Left

- **One epoch's work has to fit in memory.** A price releases all of its held usage in one epoch, as the specification demands. Until that
  epoch ends, about 1 KB for each meter released is in memory: its usage, its bill, and their rows. So a producer who makes up
  millions of meters, gives each a contract on one tariff, and only then prices that tariff, can still stop the job until it has more memory or
  workers. A cure needs three things: `revisit` must hand over a helping at a time and spill it again, changed bills must spill within an
  epoch, and the sinks must write rows out before the barrier.
- A value is in memory whole. One meter or tariff with all 4.8 million periods takes 120 MB or more, on every worker if it is a tariff.
- A restore loads all that the old owners had in memory, and spills at its first barrier. So a rescale to a fifth of the workers needs up to five budgets for a moment.
- A history's open intervals are imported in memory, a part at a time, as before.
- `weir status` does not say that a table spills. Only the worker's log does.
- `State`, windows and timers do not spill.

## Attack

Somebody else read the change line by line against `docs/billing.md`, and found no way to a wrong, missing, late or doubled row.

- 900 new seeds of the story with little memory passed.
- The auditor passed on `backfill` with 160,000 meters and 16 MiB a worker. All prices and 40% of the contracts came after the usage, while
  the job went from two workers to three, lost one, and went to one. Every table spilled. The worst lag was 10.3 s.
- The story's first form, with a whole budget of 100 to 1,600 bytes, hides no bug of spilling. Of 380 seeds none wrote a wrong row. One did
  not cover the log in 300 s: it committed a tiny epoch every 60 ms, and passed when given longer. The least budget that can be set is 16 MiB.
- In one more of those seeds the log took no new record for a minute, while the job went on committing. Three of five machines had been asked to
  drain and a fourth's disk failed, and that machine's broker chose the failed store again every second. It was not traced further.
- `testing/tests/upgrades/revisits.rs`: `a_long_read_of_what_has_spilled_is_not_taken_for_a_stall` has one worker read for over 25 s.
  `one_price_releases_more_than_fits_in_memory` is expected to fail, and shows the first point of **Left**.
- Exports, and imports of them, were only read.
