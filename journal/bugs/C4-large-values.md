# C4 again: large values that had spilled aborted a worker, or brought the job to a crawl

Found by a tester of the core, with valid records, no fault and a budget of 64 MiB. Nothing was lost.

## How it showed

1. 4,000 meters had 30 days of held usage each, 210 KB. Then each sent one reading. With 1 GB of address space the worker aborted at every replay.
2. Three tariffs got over a million prices each, in turn. The job then took two to four records a topic in each epoch, and rewrote all three lists each time.

## Cause

[Spilling](C4-made-up-keys.md) counted records, as if values were small.

1. Up to 8,192 keys could wait for the store. All came back at once, and only bills could leave again before the epoch had ended.
2. One record could take a whole list from the archive's memory. That overfilled the tables, so the epoch ended, which spilled the list. And since it was slow, the next batch was one record.

## Fix

- **A fetch for a table brings at most 8 MiB**, or an eighth of the budget, but always one value (`Archive::fetch_some`). The other keys ask again. An operator has at most eight
  fetches under way, and a worker that waits for the barrier because its memory is full takes in none of them.
- **A value of over 4 KB comes back only by a fetch** (`Archive::get_unless_large`). So a thousand records or more gather first, or the barrier comes, and they share the cost.
- **Held usage, contracts and both tables of prices may spill while an epoch closes** (`spilling_early`). Between two such spills some record must get through, or one that needs
  several values might never have them all.
- So the end of an epoch cannot count on the price list. It needs only the epoch's new prices, which are kept apart, because a late contract now applies the older ones at once.

A bound on the keys that wait would not have been enough: whatever is in the queues when the barrier comes must be handled in that epoch. Letting an overfull epoch run on would have
turned the second case into the first.

## Test

- `testing/tests/upgrades/large_values.rs`. Before the fix, the first test had 39 MB in memory with a budget of 1 MiB. The second is shown to fail by a planted bug that takes out the second point.
- `usage_is_priced_once_though_what_one_epoch_needs_does_not_fit_in_memory`, in billing's `rules.rs`, checks the bills on these paths. So does the story with little memory, whose archives are so small that 33 bytes count as large.
- The first case is now billed in 4 s, with 371 MB at most. In the second, the honest readings are billed, and prices go in at about 30,000 a second.
- 1,000 tariffs with 20,000 prices each got 20 more in turn, with 389 MB at most.

## Cost

- An epoch in which held usage spills early reads all held usage that has spilled.
- Each price is also kept in a second list until its epoch ends. The budget does not count that.
- No format has changed.

## Left

- A value is still in memory whole, in several copies while it comes and goes. Three lists of 4 million prices, 48 MB each, took the worker to 856 MB.
- While records take turns among more than fits, each pass over those values serves about 8,000 records of each topic. With those three lists that was 5,000 to 16,000 prices a second,
  on a crowded computer, and it falls with their total size. To end that, periods would have to be saved in pieces.
  That changes the saved state of billing, and cannot help a job's own types: the engine lends an operator a whole value. So it was not tried.
- A record that waits keeps the large values that it has read from a job's own `Archive`, and all records of a fetch go on side by side. So if each needs a hundred
  such values, a hundred fetches' worth is in memory. [What was tried](#a-jobs-own-archive).
- A job's own `Spilling` state spills within an epoch only if it says so.

Two tests in `large_values.rs` are expected to fail: `a_worker_keeps_to_eight_times_its_budget_though_single_values_are_larger_than_that_budget` and `…_though_many_records_each_need_many_large_values`.

## Attack

Somebody else read the change, and found no way to a wrong bill. On real processes, both first cases now pass: the first in 5 s with 365 MB at most.
An independent model of billing agreed with every epoch's rows in three runs of two to three million records, with 16 MiB a worker, kills, pauses and rescales.
In two of them held usage, contracts and prices were all large, came in any order, and all spilled. A late price, and late contracts, each released 11.5 million readings of 30 days exactly, under 300 MB.

Two cases still aborted a worker with 1 GB of address space, at each replay, with nothing lost. In both, 17,000 meters have one held reading in each of 672 months, so the charges cannot be merged.

- **Late contracts.** Without the limit the worker took 1.7 GB. By reading: a fetch's records are resumed whether or not the next stage has room, and each contract emits all of its charges. [Fixed since](#late-contracts).
- **A late price**, near the end of the epoch that makes the 11 million bills. Without the limit it took 682 MB, and 753 MB for twice as many, which is over the eight budgets that the documents give. It did so before this change too. [Fixed since](#millions-of-bills).

## Late contracts

Found by a tester of these fixes, as told above.

**Cause.** Records that had waited for the store went on as soon as it answered, all of a fetch at once. A fetch is bounded by what it brings, but not by what its records emit.

**Fix.**

- They go on only if the exchange has room after their stage, and no later operator is full (`Share::advance`). An operator never waits for itself or an earlier one, so the last that is full can always go on, and the barrier passes.
- The keys of a fetch pause after 32 batches' worth of writes and output (`KeyedNode::resume_some`), so that tables can spill in between. With the first point alone the real case still aborted, asking for 328 MB at once.

**Test.** The two `records_whose_values_have_come_back_wait_…` in `large_values.rs`. With one worker, 24,180 of 200,000 released records are under way at once. Planted bugs take out each point: 192,080 without the first, and 40,966 without the second.
On real processes the case is now billed in 64 s with no abort, in one run.

**Cost.** A fetch stays in memory while its keys wait for room. No format has changed. Speed was not measured.

**Left.** That run took 569 MB, nearly nine budgets. It makes the same 11 million bills as the late price, [whose case was mended later](#millions-of-bills). One key's waiting records still go on all at once.

The mend of late contracts was then attacked by somebody else. Three runs of the independent model, with 16 MiB a worker, kills and rescales, had no wrong row and no stall, and its first case takes 570 MB.
Its test with two workers is weak: nothing shows that the wait for room in the exchange is needed by itself.

## Millions of bills

The late price of the attack above: 17,000 meters, 672 months, and a budget of 64 MiB. The worker stayed near 400 MB until the epoch had closed, and went to 630 MB during its pre-commit.

**Cause.** Each Parquet file kept all the room that had been made for it, two thirds of its rows' size. Files wait in memory until their *lengths* add up to an append of 16 MiB.
Bills that are alike take very few bytes each, so hundreds of nearly empty buffers waited together.

**Fix.** A file gives its spare room back once it is encoded (`ledger/src/file/encode.rs`). The ledger's merges encode their files there too.

**Tried first.** Spilling the bills once more before their revisit, so that the end of the epoch has fewer to emit in one step. The worker still took 626 MB, so that was dropped.

**Test.** `a_file_of_rows_that_are_alike_takes_no_more_memory_than_its_length`, in `ledger/src/file/tests.rs`. Before the fix a file of 455 bytes took 88,405.
On real processes the case now takes 444 MB, seven budgets, and with 1 GB of address space it took 429 MB and no abort.
Twice as many bills took 434 MB. In all three runs the count and the totals of the bills were right. The late contracts were not run again.

**Cost.** One reallocation for each file. No format has changed. Speed was not measured.

## A job's own archive

**Cause.** Its fetches brought all that had been asked for, which in the test was more than eight budgets.

**Fix.** They are bounded as those for a table are, but never to under 128 KB (`Archive::fetch_some_to_keep`). No table takes these values in, so a record that still waits
keeps its own key's large values, and no others (`Fetched::keep_for`).

**Tried.** Letting go of those too, as tables do, would bound the case that is [left](#left). But then a record that needs more values than the cache holds never has them all, and the job stops.
The planted bug `waiting-record-loses-its-large-values` shows that. To let only a few records at a time go on would take a new rule in the worker's scheduling, which was not tried.

**Test.** In `large_values.rs`, `a_jobs_own_archive_does_not_bring_many_large_values_back_at_once` was expected to fail, and now also checks its rows.
`a_record_that_needs_more_large_values_than_one_fetch_brings_gets_them_all` is new. This was run on the simulator only.

**Cost.** Large values take more round trips. Billing's history has none. No format has changed.

**Attack on the last two fixes.** With 16 MiB a worker, an independent model of billing found no wrong row in 3.9 million records, through late prices and contracts, kills and rescales.
Late contracts made 11.4 million right bills with a budget of 64 MiB, and a peak of 494. A job with two archives and values of up to 400 KB was exact through kills and a rescale.
With 3,000 keys of two 60 KB values each and 16 MiB, its peak fell from 345 to 91 MiB when reading, and from 542 to 185 when rewriting, in up to twice the time. So that can still pass eight budgets, as it did with values of 3.5 KB (148 MiB).
The changed test was judged stricter.

## With pages

[Pages](../pages.md) have replaced spilling, and both tests that were expected to fail are gone.

- A value that is larger than the budget stops the job, with an error that names its key.
- Once waiting records keep much of an archive between them, the others let go of theirs, and begin again when the first is done. The planted bug `all-keep-their-large-values` takes that out.
  Ranges of an ordered map are not counted in this.
