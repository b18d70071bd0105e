# PostgreSQL as a sink

All figures are single runs on PostgreSQL 15, on a computer of 32 cores whose load was near 90.

## The problem

`PREPARE TRANSACTION` gives a durable, invisible transaction for each worker. It does not give the rest of what the ledger
promises. The transactions of an epoch commit one at a time. Nothing fences an old worker. And "no such transaction" means
either committed or rolled back.

## Whole epochs, and current rows

| option | for | against |
| --- | --- | --- |
| workers upsert into the current rows | one write for each row | readers see part of an epoch between two commits. Not built |
| only changes are stored, and a view picks each key's newest | publishing is one row | summing 50,000 keys with 40 epochs of changes took 1,098 ms. Two hours are 720 epochs |
| a staging table, moved when the epoch is published | the views are trivial | each row is written three times. Not built |
| **changes behind a head, merged when the epoch is published** | the same sum took 5.6 ms | the merge is one server process, inside the commit |

We took the last. Append-only tables need no merge at all. The cost: in the audit below, committing an epoch of 15,930 keyed rows
took 0.19 s, and one of 144,888 took 0.74 s. That suggests about 200,000 rows a second, while the tables fit in memory. We have not
run Kelvane's full size into PostgreSQL, and expect the merge to limit it.

## The fence

The obvious fence is a row that each worker locks `FOR SHARE`. But a prepared transaction keeps its locks, and recovery
fences *before* it commits what was decided. So the fence would wait for ever. We saw this on paper, and did not build it.

Without a lock, a worker can pass the check, stall, and prepare after recovery has cleaned up. So a worker's session carries its
generation in `application_name`. The coordinator raises the fence, and then ends older sessions until none is left. A session either
began after the fence rose and is refused, or is found. Once it is gone, its transaction is either listed or aborted.

A frozen coordinator must not hold the head's lock. So each of its transactions is one message, with the logic in `setup.sql`.

## Unknown outcomes

The sink never retries, and keeps no connection between calls. Any error ends the generation, and recovery already knows how to
finish or abort. This costs a login for each worker and epoch, and a replay if the server is down at a barrier. It gains that
`weir status` shows the server's own words, where a retry loop would have been silent.

Each transaction holds a receipt. Publishing counts them, so a lost transaction stops the job, and so does one committed by hand.

A timeout on calls would be wrong: a decided epoch that needs longer would be tried for ever. So a second connection asks whether
the server is at work on the first.

## What could wedge a decided epoch

Whatever fails in the merge fails after the decision, and for good. A B-tree entry holds at most 2.7 KB, and the ledger takes keys of
4 MiB. So the unique index holds a SHA-256 of each text or bytes column. NUL in text fails earlier, but at every replay. Replacing it
with U+FFFD would let one key overwrite another, so it is escaped.

## The conformance suite

A user's sink has none of our crash points. So a step is a poll: the suite lets a call wait *n* times, for each *n*, and then kills
it, freezes it, or crashes the store. That made 74 faults for the ledger and 246 for PostgreSQL, where the count varies with timing.
It found no bug in either. It finds all nine planted flaws, among them a fence that is checked before the write and not with it.
It cannot place a fault inside one statement, and SIGKILL does not lose what the kernel has cached.

We guessed that it would take 10 s against PostgreSQL. It took 196 s, with about a second for each restart and a `psql` for each read.
One lasting reader, and half as many files for a restart to sync, made it 81 s, though the load had also fallen to about 60.

The tests' server has `synchronous_commit = off`, to show that the sink overrides it. That caught the test of TLS instead: it set a
password and killed the server, and once the password was lost. The tests' own statements now commit synchronously.

## The audit

From Apache Kafka to PostgreSQL, with snapshots on S3, three workers and a checkpoint every 2 s: 100,000 meters for 90 s, which is
1,082,671 records. There were 11 strikes, which killed six workers, five coordinators, and PostgreSQL six times. All 21 promises held, at
the first try. The worst lag was 11.1 s (limit 90), and the longest gap between commits 10.7 s (limit 60).

With prepared transactions off, `weir up` at first waited its whole two minutes before it showed the error. That is PostgreSQL's
default, so every new user would have met it. It now gives up when the sink has refused three times in the same words.

## An independent check

Someone who had not written the sink looked for ways to break it. Three suspicions were right. Each has a test in `hazards.rs`
that failed before its fix.

| fault | fix |
| --- | --- |
| The sink keeps no connection, so it did not notice a restore between two barriers. Workers prepared in the older database, and the checkpoint completed. That epoch could be published neither there nor in the right database, so "bring the database back" did not work | a worker refuses to prepare unless the epoch before is visible |
| Only `synchronous_commit = off` was raised. Under `local` or `remote_write`, a failover to a synchronous standby could lose a decided transaction | all but `remote_apply` become `on`. The test reads the setting; no failover was run |
| With `track_activities = off`, a call that took more than 6 s counted as silent | the state `disabled` counts as active |

Two were wrong, and their tests passed at once. An old coordinator that waits for the fence's lock cannot lower the fence. And no name
is cut short, confused with one of the sink's own, or taken for SQL.

One is open, and only reasoned. A command that locks `SCHEMA_weir.job`, such as `VACUUM FULL`, waits behind a prepared transaction.
If the job recovers just then, its fence waits behind that command, until someone cancels it.

**The test of TLS.** Its set-up was replayed alone: set a password, change a setting, SIGKILL. With `synchronous_commit = off` the password
was lost 17 times in 20, and with the change 0 times in 20. So the cause is real, and the test's assertions are unchanged. But nothing
had shown that the sink overrides the setting, since `PREPARE` always syncs and recovery repeats a lost publication. Now a test does.

**The audit at full size,** once each. At commit 86946f3, before these fixes: 15 strikes, all 21 promises held, the worst lag was 7.1 s and
the longest gap 6.7 s. At 85ba487 with the fixes: all 21 held, with 6.9 s and 6.3 s. The sink's 14 tests also pass as a user who is not root.

## One epoch, step by step

1. At a barrier, each worker checks the fence and the head, copies its rows with `COPY`, adds a *receipt*, and says `PREPARE TRANSACTION`. The first also rehearses step 3.
   If the server has no room for that, it commits, and the views hide its rows.
2. The coordinator checks that its own server has all of these transactions, notes there that it *offers* the epoch, completes the checkpoint, and commits each. The views still hide their rows.
3. One more transaction checks that every receipt is there, merges the changes into the current rows, and moves the head.
4. A new generation checks that the database is no newer than its checkpoint, raises the fence, ends the sessions of older workers, repeats 2 and 3, and takes out what is left.
   If that was offered, it is set aside until the next offer.

The sink's sessions raise `synchronous_commit` to at least `on`, and turn off `statement_timeout`, `transaction_timeout` and the timeouts of idle sessions.
A call is given up after two checks, 3 s apart, in which a second connection does not find the server at work on it. A slow call is never given up.
If a lock waits for a prepared transaction while the job waits for the lock, the job gives way within 2 s.
A snapshot of whole disks from within the database's last epoch looks like a crash. It rolls back nothing that may be decided, but once it has written an epoch of its own, it is the job.
Of two copies that run at once, only one can begin each generation or write each transaction, so their rows never mix.
The coordinator reads all tables again and again, at a twentieth of one of the server's processors, and compares them with the digests of what the job wrote.
