# SQL: what was taken from libraries, and what could not be

The ledger must answer PostgreSQL clients exactly, cheaply while it is polled, and without letting one query hurt the
node. DataFusion plans and runs queries, `pgwire` encodes messages, and `datafusion-pg-catalog` serves `\d`. The
ready-made `datafusion-postgres` server was not tried: it only acknowledges `BEGIN`, and holding an epoch is the point.

## The libraries' defaults give wrong bills

[sql-dialect.md](sql-dialect.md) has since replaced DataFusion's planner and functions, and with them three of these remedies.
[B7](bugs/B7-catalog-queries.md) has replaced `datafusion-pg-catalog`.

The first four were found by reading their source, and the last by the pgjdbc test.

| default | what we do |
| --- | --- |
| DataFusion's `sum` wraps, on decimals too | Our own `sum`. Integers add up to `NUMERIC`, as in PostgreSQL, and over 38 digits is an error |
| Its integer `+`, `-` and `*` wrap, with no setting to stop it | A rule replaces them with checked functions |
| `arrow-pg` sends decimals through a 96-bit type, so 28 digits at most | Our own encoder |
| The catalog library turns correlated subqueries into `NULL`, and adds `LIMIT 1` to others | It only sees statements that read no ledger table, in a session that cannot read them |
| A cast to plain `NUMERIC` rounds to ten places, and pgjdbc's simple mode casts every `BigDecimal` so | The cast keeps all digits |

For `sum` we considered widening the input to 256 bits and keeping DataFusion's accumulators. Its optimizer sometimes
sums the sums, which would change the type again after planning, so we wrote accumulators instead.

## Two kinds of thread, and a cache

Connections live on the Host's thread, and queries on a pool. So a poll that hits the cache wakes no other thread: it is
tokenized, the head is checked with the catalog, and stored bytes are sent. The cache is keyed by text, parameters,
formats, epoch and catalog version. It knows nothing of `max(epoch)`.

`cargo bench -p weir-cli --bench sql` has 3 million bills and 21 million change rows in each of three tables, on five
machines. One run, on a shared 32-core virtual machine whose load fell from 110 to 35 meanwhile, so the times are high:

| ten a second | median | p99 | the node's CPU for each, less 0.08 ms of idling |
| --- | --- | --- | --- |
| poll | 1.1 ms | 5.2 ms | 0.38 ms |
| poll that misses the cache | 4.4 ms | 13.8 ms | 3.1 ms |
| one key | 10.8 ms | 26.6 ms | 6.0 ms |

| the auditor's statement | time | CPU |
| --- | --- | --- |
| eleven subqueries over all tables | 1.3 s | 3.4 s |
| fingerprint of 2 million changed bills | 0.12 s | 0.35 s |
| sums by epoch over 21 million changes | 1.0 s | 3.0 s |
| a chunk of 375,000 bills | 0.43 s | 1.0 s |

We hoped for a few tens of microseconds a poll, and missed. Even back to back, under pgbench, it is 119 µs. The profile
is flat: 41% is the kernel, mostly waking threads, and no function of ours has over 3%. A miss is flat too, and mostly
DataFusion's planning. Caching plans could halve a key lookup (an estimate), and is not done.

The process has 29 MB resident before its first query and 71 MB after it, of which 13 MB is its own and the rest is
the program's code. The pool starts with the first query, and `pg_catalog` with the first that needs it.

## Stopping a query

This is how it was at first. [query-processes.md](query-processes.md) replaced all of it.

We assumed that aborting a query's task would stop it. After three cancelled queries, one of them a cross join, the
process still used 3.8 cores: DataFusion yields only when it reads input, and a join can go on for hours without reading.
Now each join yields between its output batches, and its condition checks a flag. The test watches the threads go idle.

Planning cannot be stopped at all. `epoch+1+1+…` took 23 ms to plan with 40 terms, 91 ms with 80, 572 ms with 160, and
over two minutes with 990. Our checked functions make that worse: 160 terms on floats took 62 ms. Expressions may now be
100 deep. A statement built to be slow to plan in some other way can still hold a query thread.

Each query has its own memory account, and its first 16 MB do not count against the shared limit. With one plain pool,
whichever query asked last would fail, and that might be a lookup. Functions that allocate outside the account, such as
`repeat`, are removed. The account does not cover everything: a query that doubles a string many times can evade it.

## Building

A change in the features of any of DataFusion's dependencies recompiles it, which took 7.5 and 11 minutes on the loaded
machine. Building different crates of the workspace gave different features, so `crates/sql/Cargo.toml` asks for them all.
