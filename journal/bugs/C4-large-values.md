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
- A job's own `Archive` still fetches all that was asked for, and its own `Spilling` state spills within an epoch only if it says so.

Two tests in `large_values.rs` are expected to fail: `a_worker_keeps_to_eight_times_its_budget_though_single_values_are_larger_than_that_budget` and `a_jobs_own_archive_does_not_bring_many_large_values_back_at_once`.

## Attack

Somebody else read the change, and found no way to a wrong bill. On real processes, both first cases now pass: the first in 5 s with 365 MB at most.
An independent model of billing agreed with every epoch's rows in three runs of two to three million records, with 16 MiB a worker, kills, pauses and rescales.
In two of them held usage, contracts and prices were all large, came in any order, and all spilled. A late price, and late contracts, each released 11.5 million readings of 30 days exactly, under 300 MB.

Two cases still aborted a worker with 1 GB of address space, at each replay, with nothing lost. In both, 17,000 meters have one held reading in each of 672 months, so the charges cannot be merged.

- **Late contracts.** Without the limit the worker took 1.7 GB. By reading: a fetch's records are resumed whether or not the next stage has room, and each contract emits all of its charges. [Fixed since](#late-contracts).
- **A late price**, near the end of the epoch that makes the 11 million bills. Without the limit it took 682 MB, and 753 MB for twice as many, which is over the eight budgets that the documents give. It did so before this change too. The cause was not found.

## Late contracts

Found by a tester of these fixes, as told above.

**Cause.** Records that had waited for the store went on as soon as it answered, all of a fetch at once. A fetch is bounded by what it brings, but not by what its records emit.

**Fix.**

- They go on only if the exchange has room after their stage, and no later operator is full (`Share::advance`). An operator never waits for itself or an earlier one, so the last that is full can always go on, and the barrier passes.
- The keys of a fetch pause after 32 batches' worth of writes and output (`KeyedNode::resume_some`), so that tables can spill in between. With the first point alone the real case still aborted, asking for 328 MB at once.

**Test.** The two `records_whose_values_have_come_back_wait_…` in `large_values.rs`. With one worker, 24,180 of 200,000 released records are under way at once. Planted bugs take out each point: 192,080 without the first, and 40,966 without the second.
On real processes the case is now billed in 64 s with no abort, in one run.

**Cost.** A fetch stays in memory while its keys wait for room. No format has changed. Speed was not measured.

**Left.** That run took 569 MB, nearly nine budgets. It makes the same 11 million bills as the late price, whose case is open. One key's waiting records still go on all at once.

The mend of late contracts was then attacked by somebody else. Three runs of the independent model, with 16 MiB a worker, kills and rescales, had no wrong row and no stall, and its first case takes 570 MB.
Its test with two workers is weak: nothing shows that the wait for room in the exchange is needed by itself.
