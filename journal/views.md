# Views in SQL: the planner and the operators

**The problem.** A job should be one file of SQL, and each epoch of a view should be what PostgreSQL answers for the
input so far. `crates/processing/views` holds the part that needs no engine. [sql-jobs.md](sql-jobs.md) has the rest.

## Few operators, because the binder has done the work

`dialect`'s binder already reduces `IN`, `NOT IN`, `EXISTS`, `ANY`, `ALL` and correlated subqueries to counts and left joins,
`DISTINCT`, `UNION`, `EXCEPT`, `INTERSECT` and `ROLLUP` to groups, and equality to keys whose bits compare rightly. It also prunes columns and
moves conditions down. All that is compared with PostgreSQL for the ledger. Planning from its output leaves five operators with state:

| operator | its key | what it keeps |
| --- | --- | --- |
| latest record | the primary key | the row |
| join | the join's key | a bag of rows for each side, with their copies, and on a padded side their matches |
| aggregate | the group | counts and sums; and for `min`, `max` and `DISTINCT`, a bag of values |
| rank, which is also `LIMIT` | the partition | a bag of sort keys and rows |
| threshold: `x > (SELECT …)` | none | the rows in the order of `x`, so that a new bound reads only the rows that it passes |

Each needs only an ordered map for each key. A *bag* of up to 256 bytes is one entry, since a scan costs several gets and most keys have a few rows.

The alternatives were not built. Semi- and anti-joins of their own would state the meaning of `NULL` in `NOT IN` a second time.
`dbsp` brings threads and files outside `Host`, and cannot restore onto another number of workers.

## An epoch comes in pieces, in any order

Memory is bounded only if an operator may work before it has the whole epoch. Then a deletion can overtake its insertion. Instead of an argument about the order of
channels, each operator's output is a function of its state that is also defined for negative counts, and it emits the difference. The tests shuffle every exchange.

## Failures are rows with weights

A batch is evaluated whole. If a kernel fails, halving finds the rows at fault. Each is counted with its weight beside its operator, and goes no
further. A view with such a count anywhere below it has no answer. The change that corrects the row fails in the same way with the opposite weight, so nothing has to remember
what to undo. Sums have 256 bits, so that one can overflow its column, fail, and come back.

A view can fail where PostgreSQL answers: a plain view is computed once and whole, though its reader may need only some columns, and a subquery with two rows fails even if no row needs it.

## The stored plan

- An expression is stored in postfix, with each kernel's name and types. Storing checks that this name finds the very kernel that the binder chose. Functions of arrays, and those that build JSON, are closures without such a name, and are refused.
- A node's id is a hash of its operator and its inputs' ids. That also merges equal nodes.
- Columns are pruned within a statement, and never across statements. Otherwise a new reader would change the state of what it reads.
- A later planner may give the same text other nodes. So each view keeps a hash of its statement and of those that it reads, and an upgrade reuses the stored nodes where that is equal.
- Rows have an encoding of our own, since Arrow's may change between releases.

## What each change gained

One thread of a busy computer, 2 million events of usage billing, 10,000 customers of whom three have half. One run each, in ns of CPU an event.

| | before | after |
| --- | --- | --- |
| reading a time: a regex, and then plain code for RFC 3339 | 690 | 58 |
| decoding a record: from its text, and then from the log's columns | 784 | 209 |
| grouping, with state in a `BTreeMap`: a `Vec` for each row, and then flat rows and partial sums | 1,448 | 366 |
| the same with a million customers | 9,037 | 4,221 |
| messages for each event: partial sums of a batch, and then of a megabyte | 0.49 | 0.13 |
| bytes of a row (customer, hour, units): fixed widths, and then significant bytes | 27 | 13 |

Turning rows into columns takes 54, `date_trunc` 42, and both halves of the exchange 120. With decoding that is 425 of a worker's 3,300 or so, so we stopped there.
A worker's other work is what the job in Rust has too, such as fetching and `dedup_by`.

The whole job took 1.05 to 1.23 times the CPU of the one in Rust, and about a seventh of Flink SQL's. [checks/flink](../checks/flink/README.md#usage-billing) has the runs.

TPC-H's 22 views at scale factor 0.1 ran on five machines, on the same computer, and equalled DuckDB after each step. One run:

| step | seconds | the workers' CPU, in seconds |
| --- | --- | --- |
| insert nine tenths, which is 781,483 records | 47 | 87 |
| insert the rest | 17 | 23 |
| delete and update a twentieth each, while a machine is destroyed | 50 | 83 |
| delete a hundred orders | 11 | 1.1 |

At scale factor 0.25, the first step had not ended 150 s after its last record was sent. Nor had it after 200 s, once receivers sorted their keys, on a still busier computer. [sql-at-scale.md](sql-at-scale.md) has later runs, up to scale factor 1.

## What is refused, and why

- Sums of floats. Their result depends on the order, and taking 1e20 from 1e20 + 1 leaves 0.
- `row_number` without a ceiling, `OFFSET`, and other window functions. One new row could change all the others.
- `now()` and `random()`; `string_agg`, percentiles and variances; sums and extremes of intervals.

## Wrong guesses

- We took it that counts for `EXISTS` and `NOT IN` cost what their changes do. But when the subquery's count goes from 1 to 2, every outer row that is joined to it is taken back and
  sent again. One new row cost 6,044 accesses to state with 1,000 outer rows. `planner/tested.rs` finds counts that are only compared with 0, and stops them at 1. The same epoch now takes under 100.
- We expected the operators to decide TPC-H's speed. At scale factor 0.1 the first load had not ended after 200 s, and 45% of the profile was a worker asking each of hundreds of
  idle nodes whether all later ones had room. Passing over them brought the load to 47 s.
- A sum of 400 terms took 17 s to plan, because DataFusion spells out a call's name at each level. The binder names its columns itself, so calls no longer do.

## How it is checked

`tests/views/drawn.rs` draws queries three levels deep, and eight epochs of inserts, updates and deletes. It runs them through the stored plan, with batches and bags so small that a few rows fill
them, and compares each epoch with PostgreSQL. It also checks each view's key, and that state alone gives the same rows. CI draws 500.
Seeds 2,000 to 3,001 gave 20,040 queries and 305,075 rows, with none different from PostgreSQL 17. Another 36 were refused, all for a `LIMIT` on a sorted subquery.
The decoder's two ways agreed on 756,947 inputs from libFuzzer.

## What is left

- Joins go in the order of `FROM`, and each keeps its own copy of its inputs.
- A join without a key lies on one worker. So does the outer side of `NOT IN`, even where no column can be `NULL`. A subquery in the select list sends every row again when its value changes.
- An id crosses the exchange of `dedup_by` twice, as the key and in its row.
- More than 2^63 copies of one row, or 2 GiB of computed text in one batch, stop the job instead of failing the view.
