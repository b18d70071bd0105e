# A second checker

## The problem

The auditor in `audit/` copies the whole log into DuckDB, which takes about 17 GB of disk for 50 million records, and it
needs Java. `weir bench` must check every run, a soak test has hours of log, and the simulator wants a judge that it can
call in-process for every seed.

## Choices

**The oracle is a crate with no I/O**, `weir-oracle`, and `weir verify` is a shell around it. Neither depends on the
engine, its state or the billing job. The oracle parses with `serde_json`, keeps `BTreeMap`s, and finds a month by
counting days. It does share `weir-kafka` with the job's source, so a mistake in decoding batches could fool both; the
auditor, with Apache Kafka's own client, would not be fooled.

**An epoch at a time.** The oracle sorts one epoch's records by meter, and so sees at once whether a meter's records lie
in several partitions. Judging record by record would need less memory, but could not choose an interleaving without
looking ahead. The cost is 40 bytes for each reading of the largest epoch, several times over while it is sorted and
priced. The search for an interleaving is the auditor's: follow the ledger's rejects wherever they are lawful.

**Every row is fetched.** Comparing sums in SQL would be cheaper, but would trust the ledger's own arithmetic and could
not name the account. Several connections take turns by epoch, so one checker scans no epoch twice.

**The load need not stop.** The last step compares the tables as they stand. A row written after the last checked epoch
only has to be present, so this needs no transaction across connections.

**Expired changes are said, not skipped.** When the ledger refuses an epoch as expired, its rejects and its effect on the
totals are still checked, and the verdict counts such epochs.

## Measured

`kelvane` with 4 million meters, on 32 cores that were badly overloaded (load average about 160). One run each.

| records | bill rows compared | seconds | CPU of the checker | its peak memory |
| --- | --- | --- | --- | --- |
| 16.1 million | not noted | 19.6 | 41 s | 3.7 GB |
| 20.1 million | 11.9 million, and 3.0 million in the table | 26.3 | not separated | 4.4 GB |

That is 2.6 µs of CPU a record. A fifth of it is the kernel zeroing fresh pages, and no function of ours has over 7%.
For the standard run's 64 million records, that makes an estimated 170 CPU-seconds.

## Parts

Forty million meters would take an estimated 42 GB, more than a client's computer has. And at Kelvane's size each
epoch's 3 million bills are an estimated 300 MB of text, so one network link sets the pace. Hence `--part I/N`.

Meters make the state, but accounts make the bills, and contracts tie the two in any way and at any time. The options,
of which only the last was built:

- *Split by partition of the log.* No part would read the whole log. But an account's meters lie in all partitions, so
  the parts would have to exchange their charges: a second stream processor, and no plain one.
- *Give each meter to the part of its account.* That is 1/N of the meters. But a meter may have several accounts, or
  none, and no SQL condition finds the intervals of such a set of meters.
- *Split both by remainder.* A part answers for the accounts and the meters whose ids leave I. It reads `contracts` once
  ahead, and also follows, from the first epoch, each meter that any contract ties to one of its accounts. So it follows
  nearly 2/N of the meters, and fetches 1/N of the rows. Every key, even a negative one, is some part's to explain.

Every part fetches all rejects. It needs them to choose interleavings, and to decide the values that are left open. Two
parts that follow one meter therefore choose alike. A part excuses a reject only if it saw, at that very position and in
that epoch, a valid record of a meter that it does not follow. It keeps a bit for each such record. So a reject that no
record explains fails every part. The parts need no common last epoch: each is valid up to its own.

`crates/oracle/tests/parts.rs` spoils every row of a small, tangled ledger in every epoch and in the final tables (wrong,
missing, repeated, extra), and demands that 2, 3 and 5 parts refuse exactly what the whole refuses.

One run each, held to 8 cores of a busy computer, over loopback:

| ledger | part | records | epochs | CPU | peak memory |
| --- | --- | --- | --- | --- | --- |
| `kelvane`, 4 million meters, 60 s | whole | 28.1 million | 45, most empty | 66 s | 4.15 GB |
| | 1/4 | | 47 | 34 s | 1.53 GB |
| | 1/10 | | 44 | 24 s | 0.75 GB |
| 31 million bills and 80 million intervals, of 1 million meters | whole | 82.0 million | 10 | 332 s | 17.5 GB |
| the same, with the broker and the ledger node killed after 5 s and restarted | 3/10 | | 19 | 64 s | 2.3 GB |
| `backfill`, 40,000 meters, an hour, 30 days imported | whole | 14.6 million | 400 | 43 s | 0.33 GB |
| | 2/4 | | 455 | 22 s | 0.18 GB |

Memory divides well and CPU does not: every part parses the whole log, for an extrapolated 0.6 µs a record. A quicker hash for the
followed meters, and a short cut for values that can hold no oddity, took a tenth part from 26 s to 24 s, and left the
whole at 66 s. The kernel still spends 12% of the whole zeroing pages.

## What grows

The oracle computes imported history when it is asked, and keeps none of it. It keeps 48 bytes for each interval to which
the log added a reading, for good, because `intervals` is compared at the end. So memory follows the ledger's tables, and
not the number of epochs. The hour of `backfill` above made 24 intervals a meter, which would be 5 GB at 4 million meters.
A meter's list of intervals used to double from 16 on, and now grows by an eighth.

The final tables are now compared in up to seven pieces, so the oracle never copies all its rows at once. The ledger node
streams them: its peak was 0.7 GB while it served 111 million rows to seven scans.

Two limits would have broken at scale. Both were found by reading, not by a failure:

- A query had half the client's patience in all, which a large table on a slow link can exceed on every try. A scan now
  fails over only after a quarter of the patience in *silence*. `crates/clients/src/ledger/tests.rs` tests it.
- Each partition's consumer asked for 1 MiB, and held up to four answers. With 1,000 partitions of readings that is 7 s
  of a 150 MB/s link, and a consumer took 2 s of silence for a dead broker. Now all partitions together ask for 256 MiB,
  a consumer waits 6.5 s, and it exists only while its partition has records to check.
  With 1,000 partitions a topic and `skew` at 400,000 meters, the whole took 0.87 GB, and three parts added up to it.
  That was over loopback: no test has a slow link.
- One key's periods lay in a vector, so prices in reverse order took quadratic time. They now lie in a double-ended queue, which costs 8 bytes more for each meter.
  An order that always adds in the middle is still quadratic. A tree would mend that, but gives each meter's one contract a node with room for eleven.
