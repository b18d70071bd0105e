#!/usr/bin/env python3
"""If the database does not let everybody call new functions, as PostgreSQL's manual shows for ALTER DEFAULT PRIVILEGES, a restore takes
`rejects` away from its readers: every query fails with "permission denied for function expired". It worked before the fix for readers of `rejects`.

Promise: postgres.md ("Grant your readers access to those views. Grant them nothing in `SCHEMA_weir`").
Steps: ALTER DEFAULT PRIVILEGES FOR ROLE weir REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC, before the cluster is made. `analyst` is granted `rejects`
and reads it. A backup at the database's epoch is restored. With --control the original is started again instead.
Cause: crates/processing/postgres/src/tables.rs `ends_of_gaps` calls `expired`. The server checks a view's functions against its reader, and
setup.sql leaves that right to the defaults. So in such a database the `_changes` views cannot be read at all, restore or not."""
from lib_clients import *
import psycopg

postgres = Postgres()
postgres.ask("CREATE ROLE analyst; ALTER DEFAULT PRIVILEGES FOR ROLE weir REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC")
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


def as_analyst(view):
    with postgres.connect() as link:
        link.execute("SET ROLE analyst")
        try:
            return link.execute(f"SELECT count(*) FROM {view} WHERE epoch >= 0").fetchone()[0]
        except psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"


reject(2, 2)
ask("GRANT SELECT ON rejects, bills_changes TO analyst")
assert as_analyst("rejects") == 2
print("bills_changes gives:", as_analyst("bills_changes"))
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
verdict(as_analyst("rejects") != 2, f"the analyst read 2 rejects before, and now gets: {as_analyst('rejects')}")
