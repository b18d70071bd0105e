# Queries larger than memory

**The problem.** `intervals` gains 384 million rows a day, and a query has 1 GiB. At 12 million rows a self-join failed. At 48 million a
window did, and so did a join with an *empty* table, unless that table was written first. Scans told the planner nothing, and nothing could use the disk.

## Options

Only the last was built. The others were judged by reading DataFusion 55.

| | why not |
| --- | --- |
| Turn on DataFusion's memory pool and its spilling | Its hash join cannot spill. Its sort-merge join can, but would be one more operator to vouch for, and would sort 200 million rows that are already together. Its pool refuses wherever memory is asked for, also in the middle of a merge, where the query then fails |
| Tell DataFusion the order and the statistics of a scan | The order is that of a secret hash, so it says nothing about any column. And [facts are what it draws false conclusions from](sql-optimizer.md) |
| Write our own join, group and window | Three operators with all of their cases, where we only lack a way to feed them |
| Give DataFusion's operators only as many rows as fit | chosen |

A join, a group and a window need only that rows with equal keys are together. So there is one operator, `Keyed`, and it has two ways to get such parts.

- **Slices.** A table's files are in the order of a hash of the first column of its key, and the hash is the same for all tables. A range of hashes is
  therefore a part of a join, a group or a window by that column, and nothing need be moved or kept. A slice has about 131,000 rows. Each thread reads a run
  of slices in order, since with 15 runs a slice is about half a file of each.
- **Buckets.** Other rows are dealt into 256 buckets, in memory up to a quarter of the query's, and then on disk. A bucket that is still too large is dealt again.
  One that holds over half of its parent is taken to be one key, and gets the operator that streams. Groups are first reduced, 8 MB at a time.

`Keyed` goes by the sizes that it meets. It reads the side that is guessed to be smaller; if that does not fit it tries the other, and only then deals both.
So the estimates are crude on purpose: a condition passes 2% or 30%. A wrong one costs time. DataFusion's rule for choosing joins is gone, and no estimate reaches its other rules.

A side of up to 10,000 rows has its keys looked up in the other side's scan, through filters, projections, groups, windows and joins. `IN` and `EXISTS` are bound as an
outer join with a count, which hid that. A new rule makes an outer join inner where a condition drops every padded row.

Sorts write runs of 32 MB, and merge 32 at a time.

## The disk

Temporary files have no names (`O_TMPFILE`), so a killed query leaves nothing, and nobody has to tidy up after a crash. They share the disk with the stores, so a query may
have a quarter of what would be free without it. That is checked at each write: as the stores fill the disk, queries fail first. Writes are synced every 8 MB, one at a time, so that the
kernel never holds gigabytes that the stores' syncs would wait behind. That last is reasoning: we have not measured billing's lag beside a query that spills.

## How it is checked

The drawn queries run twice more against PostgreSQL, on tables that come in slices and drop every row that they may: once with ample memory, so that joins look keys up, and once
with 1,536 bytes, so that a few rows go to disk. With twelve times the usual draws and another seed, 28,800 queries gave no difference.

They found one fault at once. A sort took its input to have ended when a joined batch was smaller than its limit, but joining batches drops their padding. It gave 22 of 6,000 rows.
The ledger's model found another: a lookup in `_changes` gave a file's keys in every slice.

## What we got wrong

- **An old test sorted an endless series** to run out of memory. Once sorts could spill, it wrote some 15 GB before its client gave up. A query that used to fail in seconds may now run for long.
- **160 MiB is about the least that a query can be given.** The limits scale with the memory, but the scans' open files and the allocator's slack do not, and a join failed with 96 MiB.

## Left open

- `count(DISTINCT …)`, `string_agg` and percentiles keep one group's values in memory. So does a window whose frame reaches the end of its partition, and a subquery whose rows are kept.
- A join with a small table ends the slices, so a group by `meter` above it deals its rows.
- Temporary files are not compressed, and one is freed only when its operator ends.
