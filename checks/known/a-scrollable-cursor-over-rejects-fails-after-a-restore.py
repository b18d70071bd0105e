#!/usr/bin/env python3
"""After any restore, a scrollable cursor over the whole of `rejects` in your own PostgreSQL fails with 72000 when it steps back to
its first row, for ever. Nothing was lost, and the query has no condition. It worked before the fix for readers of `rejects`.

Promise: postgres.md (only a reader that has read lost epochs fails), and the fix's own rule that such a table "may be read whole".
Steps: two rejects, a backup at the database's epoch, a restore. DECLARE ... SCROLL CURSOR FOR SELECT * FROM rejects, FETCH ALL, FETCH BACKWARD ALL.
With --control the original is started again instead.
Cause: crates/processing/postgres/src/tables.rs `ends_of_gaps` needs its two rows to be scanned first to last. A backward scan meets
the gap's last epoch without the note. Any node that cannot scan backwards above that branch would make the server materialize it."""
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
reject(2, 2)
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
with postgres.connect() as link, link.transaction():
    link.execute("DECLARE pages SCROLL CURSOR FOR SELECT * FROM rejects")
    assert len(link.execute("FETCH ALL pages").fetchall()) == 2
    try:
        answer = len(link.execute("FETCH BACKWARD ALL pages").fetchall())
    except psycopg.Error as error:
        answer = f"{error.sqlstate} {error.diag.message_primary}"
    verdict(answer != 2, f"reading the two rows backwards gives: {answer}")
