#!/usr/bin/env python3
"""After any restore, PostgreSQL can no longer read a table without a key in the order of its index on `epoch`, for ever. So `max(epoch)`,
the ten newest rejects, and each page of `epoch > E ORDER BY epoch LIMIT n` read and sort every row, where they read ten before.

Promise: ledger.md ("Follow it by its own column `epoch`"). postgres.md names only the loss of parallel queries. This came with the fix for
readers of `rejects`, and hits a job's largest tables, since those without a key only grow.
Steps: 200,000 rejects, a backup at the database's epoch, a restore. EXPLAIN ANALYZE counts the rows that each query reads. No time is judged.
With --control the original is started again instead.
Cause: crates/processing/postgres/src/tables.rs `of_changes_after_loss` makes the view a UNION ALL. A branch with a WHERE or a join is
planned as a subquery by itself, without the order, the limit or the join conditions of the reader."""
from lib_clients import *
import psycopg

postgres = Postgres()
c, database = Cluster("--machines", "1", "--interval", "500ms", "--partitions", "1", "--connections", saved(postgres.toml, "toml")), "weir"


def ask(query):
    try:
        return postgres.ask(query, database)
    except psycopg.Error as error:
        return error.sqlstate


def reject(more, total):
    produce(c.kafka, "readings", [(7, {"meter": "not a number"})] * more)
    assert until(lambda: ask("SELECT count(*) FROM rejects") == [(total,)], 60)


newest = lambda: ask("SELECT max(epoch) FROM epochs")[0][0]
for step in range(10):
    reject(20_000, 20_000 * (step + 1))
QUERIES = ["SELECT max(epoch) FROM rejects", "SELECT * FROM rejects ORDER BY epoch DESC LIMIT 10", "SELECT * FROM rejects WHERE epoch > 0 ORDER BY epoch LIMIT 10"]
read = lambda node: (node["Actual Rows"] * node["Actual Loops"] if node.get("Relation Name") == "rejects_changes" else 0) + sum(map(read, node.get("Plans", [])))
rows_read = lambda: (ask("ANALYZE"), [read(ask(f"EXPLAIN (ANALYZE, FORMAT JSON) {it}")[0][0][0]["Plan"]) for it in QUERIES])[1]
before = rows_read()
assert max(before[1:]) < 1000, before
c.weir("set", "interval", "1h")
c.weir("savepoint", "take", "last")
time.sleep(3)
c.weir("backup", "--to", TMP + "/backup")
c.weir("down")
if CONTROL:
    c.weir("up")
else:
    c, done = restore(TMP + "/backup", "--take-over")
    assert done.returncode == 0 and until(lambda: newest() > 10**9, 60), said(done)
after = rows_read()
verdict(max(after[1:]) > 100_000, f"{QUERIES} read {before} rows before, and {after} afterwards")
