# `pg_dump` failed once retention was at work on a topic

**Found by** an independent test of SQL clients: 3 of 6 dumps failed with `72000`, before they reached any view.

**Cause.** Since [Q2](Q2-topic-is-cut-short.md), a partition is read from where it began at the transaction's first query, or not at all. A dump cannot bound its queries, and the exception of [Q14](Q14-pg-dump.md) covered only `_changes`.
That exception had two more faults. It went by `application_name`, so `PGAPPNAME` undid it. And nothing told the user what the dump lacked.

**Fix.** A dump is known by what it does: it empties `search_path`, locks tables in a transaction, and then copies a whole table, or reads it through `_pg_dump_cursor`.
Only those statements pass over what has expired, in `_changes` and topics alike. Any other query fails as before, and so does a dump whose topic is deleted or compacted: a compaction may remove a key's only record within the dump's bounds.

Such tables now have a comment, which the dump carries. That of a `_changes` names the last expired epoch. A topic that was in fact cut also gives a `WARNING`.

| option | verdict |
| --- | --- |
| Hold the records for the dump | A reader could stop retention, and fill the disks |
| List these tables as foreign ones, whose rows `pg_dump` leaves out | The dumps of 0.2.0 have those rows |
| Only a `WARNING` | `pg_dump` shows one only with `--verbose` |

**Cost.** One survey of the catalog each time that a dump finds records gone. `pg_dump` no longer obeys `weir.expired_changes = 'error'`.

**Tests.** `a_dump_goes_on_past_records_that_expire_under_it_but_not_past_a_deleted_topic`, and the end of `changes_are_read_only_if_the_condition_rules_out_every_expired_epoch`.

**Left,** each with an expected failure. A dump that lacks expired records or changes still ends well, which P16 forbids, but a dump that fails could never be taken (`a_dump_is_whole_or_fails`).
A compaction fails it (`a_dump_goes_on_past_a_compaction`). Only holding the records would mend both, which is the first option above.

All of this has been [replaced](dumps-took-part-of-a-stream.md): a dump takes no rows that expire.
