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
not name the account. Several connections take turns by epoch, so no epoch is scanned twice.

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
