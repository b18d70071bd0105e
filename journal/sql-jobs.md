# Jobs in SQL: joining the views to the engine

**The problem.** `views` had operators that equal PostgreSQL, on batches of columns and an ordered map in memory. The engine's
operators take one record at a time, and are run again from the start whenever a read misses memory. The ledger's tables have seven types,
no `NULL` in a key, no equal rows, and no way to say "no answer". A program was a file that machines copy.

## Operators wait where they stand

Operators already ran on coroutines, for `for_each_changed`. So a `BatchOperator`'s read simply suspends until a store has answered, and the
views' code is the same in memory and on a cluster. An operator announces a chunk's reads first, and the first miss fetches them all.
The price is that one cold key holds up its whole operator, where `Operator` lets other keys go on. Keeping `Operator` would have meant
evaluating a join's condition for one key at a time, at 1.5 µs a call. That was not built.

## What the exchange costs

Usage billing at 200,000 events a second, 10,000 customers of whom three have half of the events, five workers, 8 million events.
Both jobs ran at once on a busy computer, with `dialect` not fully optimized. One run each; CPU in ns an event.

| | SQL, workers | Rust, workers | ratio | all roles | bytes written, SQL and Rust |
| --- | --- | --- | --- | --- | --- |
| rows and ids as `Vec<u8>`, through `Stream::dedup_by` | 5,758 | 2,830 | 2.03 | 1.73 | 247, 148 |
| rows in parcels, ids as text, maps sharing one archive's memory | 3,464 | 3,138 | 1.10 | 1.07 | 149, 156 |

The wrong guess was that interpreting SQL would be the cost. Decoding and aggregating were a few percent. Serde treats a `Vec<u8>` as a list of numbers, so
the exchange bit-packed every byte: that was 11% of the profile in serde, and about as much in the packer. And each of ten operators' maps took
as much memory as the ids did, which made those flush and merge more often, and probably explains the bytes. The three changes were made together, so those shares are the profile's, and were not measured one by one.
A worker's peak memory is 289 MB, against 154.

## Many customers: go through state in its own order

With a million customers, which nothing was tuned to, the job fell two minutes behind. A smaller case showed why: 400,000 customers with their prices and credits, and 1.6 million events, on two workers.
Operators took keys in the order of their arrival, state lies in the order of their tokens, and each operator's cache held less than its state. So blocks were fetched and unpacked again and again.

| | workers' CPU |
| --- | --- |
| keys in the order of arrival | 116 s, and stopped at 87% of the records |
| parcels wait unopened, and their messages are sorted by token; a view may gather more before it writes to state | 21 s |

Afterwards, with `usage-bench --billing` as above:

| customers | SQL, workers | Rust, workers | ratio | all roles | worst lag, SQL and Rust |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 3,012 | 2,751 | 1.09 | 1.08 | 12.8 s, 12.1 s |
| a million, whose prices and credits are loaded in the same run | 13,066 | 4,034 | 3.24 | 2.78 | 48.9 s, 14.5 s |

So the aim of twice Rust's cost is missed when most events change a group of their own. The job in Rust keeps one value for each customer in a hash table, where SQL has six sorted maps.

## A view is published only when it has an answer

The first idea was to write every change to the ledger, and mark the view as failing beside it. But the rows of such an epoch would stay
in `_changes`, and a sink would already have sent an alert that was never true. So failures are counted on one worker for each operator, all workers hear of them
at the barrier, and a view nets its changes and holds them back, in state, until it has an answer. That costs two more stages. The same mechanism makes
a view that is catching up appear whole.

Each view has a hidden table, and one hidden row lists the views with their types and errors. That row commits with the epoch. So kept epochs, backups and
restores need nothing new, and no stored format changed. Names and errors in the catalog would have needed all three again.

## Upgrades: state gives its history, and only sources read the log

A node's name is a hash of all that leads to it, so the checkpoint says what is new. It does not depend on the plan before, which may never have run.

- Replaying the log for every new view would refuse nearly every upgrade after the first week, since the log expires. So a kept join, group or keyed source
  emits its whole output from its state, marked as history, which kept operators ignore.
- A second source for the replay would have shown in `epoch_offsets`, and fought over the topic's one hold. So the one reader goes back, reports the
  offsets that it had, and keeps its place in the fingerprint. The hold follows that place. New records wait meanwhile, which also keeps the clock of `dedup_by` right.
- At first the replay decided again which repeat is first. [That was wrong](bugs/a-later-view-counted-another-copy.md), and it now leaves out the offsets that were dropped.
- A table's name passes only from a plan to its direct successor. Otherwise going from A to B and back would fill A's stale table from empty state.

## The plan lies in the catalog

It is compressed, limited to 120 KiB, and handed to `weir` itself in the environment. So there is no file to copy, back up or lose, and upgrading Weir upgrades the workers without planning again.

## How it is checked

`sqljob/tests` runs 14 views through crashes, rescales and upgrades, with batches of 4 rows and budgets of 64 KiB among others, and compares every epoch with the batch answer for its
offsets. It catches six planted bugs in the operators, and seven in this crate.
