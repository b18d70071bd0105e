#!/usr/bin/env python3
"""In your own PostgreSQL, a reader that follows `rejects` exactly as the manual says is still never told of a restore, if it polls once between
the restore of the database and that of the cluster. The database has to come first, so a reader that keeps running does. It keeps the lost rows.

Promise: postgres.md ("If you have read epochs that a restore has lost, your next query for `epoch > 812` fails with `72000`. That holds ... for
tables without a key"), and ledger.md, "Following changes" (`SELECT max(epoch) FROM epochs; -- use this in place of 812 next time`).
Steps: backup and dump at one epoch. The reader then copies one more reject. The database is restored, the reader polls, the cluster is restored,
and the reader polls again. With --control it makes no poll in between. The same reader of `bills_changes` is told either way.
Cause: the first poll finds no gap yet, and the manual's second query takes the bookmark back to the backup's epoch. From there
crates/processing/postgres/src/tables.rs `ends_of_gaps` lets it pass, unlike `expired_rows`. No view can know of the loss at the first poll, so the cure
may be the manual's: a reader must never let its bookmark go back, or must be kept out until the job has recovered. It says neither."""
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
copy, bookmark = [], 0


def poll():
    global bookmark
    with postgres.connect(database) as link:
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        try:
            copy.extend(link.execute(f"SELECT log_offset FROM rejects WHERE epoch > {bookmark} ORDER BY epoch").fetchall())
        except psycopg.Error as error:
            return error.sqlstate
        bookmark = link.execute("SELECT max(epoch) FROM epochs").fetchone()[0]


reject(1, 1)
c.weir("set", "interval", "1h")
c.weir("savepoint", "take", "last")
time.sleep(3)
c.weir("backup", "--to", TMP + "/backup")
login, kept = ["-h", "127.0.0.1", "-p", str(postgres.port), "-U", "postgres", "-f", TMP + "/dump"], newest()
subprocess.run([postgres.programs + "/pg_dump", *login, "weir"], check=True)
c.weir("set", "interval", "500ms")
assert until(lambda: newest() > kept + 3, 30)
reject(1, 2)
assert poll() is None and len(copy) == 2
c.weir("down")

postgres.ask("CREATE DATABASE restored OWNER weir", "postgres")
subprocess.run(["psql", "-q", "-v", "ON_ERROR_STOP=1", *login, database := "restored"], check=True, capture_output=True)
errors = [] if CONTROL else [poll()]
c, done = restore(TMP + "/backup", "--take-over", "--connections", saved(postgres.toml.replace('database = "weir"', 'database = "restored"'), "toml"))
assert done.returncode == 0, said(done)
assert until(lambda: c.weir("set", "interval", "500ms"), 60, 1) and until(lambda: newest() > 10**9, 60), sentence(c)
reject(1, 2)
errors.append(poll())
assert ask(f"SELECT * FROM bills_changes WHERE epoch > {kept}") == "72000"
verdict("72000" not in errors, f"the polls' errors were {errors}. The reader has {copy}, and the table {ask('SELECT log_offset FROM rejects ORDER BY 1')}")
