# Tables that grow

**The problem.** With 200 million `intervals`, the last hour took 3.3 s and a count 3.8 s. DuckDB took 0.06 and 0.01. Every scan read every byte
of every file, and sorted all rows by key to find those that newer ones hide. In a table that grows, almost none are hidden.

## What was built

1. **Ranks.** Each file says what range its key's second column has. Runs and indexes outside a query's range are not opened.
2. **Columns.** A merged file's index says where each column lies and what range it has. A scan reads only the stretch that has its columns, and no footer.
3. **Files that are read alone.** A file whose ranks meet no other run's is passed on unsorted, and its keys are not read unless they are wanted.
4. **Counting while merging.** Neighbouring runs share the quarter hour at which they part, so ranks alone leave much to sort. A merge therefore counts
   its new keys, against at most 16 older rows for each of its own. If all are new, the run hides nothing. And `count(*)` is the sum, plus a scan of the runs that are not counted.
5. **Settled runs.** A run of 8 million rows that the table has moved on from is merged only once there are 24 such, and never the newest two.
6. **Sorts by integers** sort one packed number.

## Measurements

Five intervals of 4 million meters, once each, on three cores of a 32-core computer at a load of 90 to 175. Elapsed times say little there, so these are the
CPU seconds of the ledger nodes, their queries and the stores. **We have not run 50 intervals**, so the gain of 1 and 5 at that size rests on the policy's model and on a simulated test.

| query | the first release | with [slices and buckets](large-queries.md) | with all of this | the last gain is from |
| --- | --- | --- | --- | --- |
| count | 0.90 | 0.75 | under 0.01 | 4 |
| the last hour, which is 4 of the 5 intervals | 0.87 | 1.09 | 0.48 | 2 to 4 |
| a sum of all rows | 0.93 | 1.04 | 0.25 | 2 to 4 |
| one old interval | 0.92 | 1.00 | 0.12 | 1 to 4 |
| the three largest meters | 3.23 | 1.23 | 0.98 | 3, 4 |
| a join with an empty table | 4.03 | under 0.01 | 0.01 | |
| a join with 100 meters | fails | 0.32 | 0.18 | 2 to 4 |
| sums by meter and hour | 4.49 | 1.89 | 1.41 | 3, 4 |
| a self-join | fails | 3.71 | 2.54 | 3, 4 |
| `lag` by meter | 20.7 | 11.7 | 9.17 | 3, 4, 6 |

The last column is what each query can use. The six were not built apart, so only the count shows the gain of one alone.
The ledger nodes took 2.4 and 2.2 CPU seconds to merge while loading in the first two, and 2.9 in the last: counting keys costs about a quarter more.
The median of seven lookups of one meter was 13, 4 and 7 ms, which at that load shows nothing either way.

The policy's model, with 10 s epochs and some rows a day late in each:

| intervals | most runs | rewrites for each row | most rows that the last hour lies among |
| --- | --- | --- | --- |
| 5 | 14 | 1.1 | 21 million |
| 50 | 27 | 1.8 | 38 million |
| a month | 53 | 3.7, where the old policy had 6.1 | 38 million |

So the aim that a row is rewritten no more often at 50 intervals than at 5 is missed.

## Options that were not built

| | why not |
| --- | --- |
| Order each run by time first, and then by key | A lookup of one meter would open a file for every quarter hour: 2,880 a month. Runs follow time anyway, since they follow epochs |
| Never merge settled runs | 4,400 runs a year, in the catalog and in every lookup. With 24 at a time the model has 53 after a month, where the old policy had 25 |
| Sums for each file in the index | It would answer one shape of query |
| Ranges of all columns in the catalog | A writer's files are listed there, for every epoch. They get only the ranks |

## What we got wrong

- **We expected the window's cost to be its sort.** Packing the keys left most of it. We suspect, without a profile, that DataFusion sets up each of the 4 million partitions by itself.

## Left open

- **Late rows.** One row that is a day late makes its run's ranks meet a day of older runs. Those are then sorted as before, though files are still skipped by their ranks, and the run may stay uncounted.
  The workload above has no late rows, so real meters will gain less. Keeping late rows in files of their own would mend it.
- A lookup of one meter's whole history opens a file in each run, so twice as many as before after a month. With a range of `start` it opens few.
- All bytes still pass through the node's one thread.
- A slice of a table with hundreds of runs takes several passes, each of which reads its files again.

## Fifty intervals

On `35e05943`, once, on a noisy machine, all nine queries had DuckDB's answers in half its time by geometric mean. But the last hour took 0.26 s against 0.07, which misses the aim of three times.
