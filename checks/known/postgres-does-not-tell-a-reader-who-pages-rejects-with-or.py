#!/usr/bin/env python3
"""In your own PostgreSQL, a reader that pages through `rejects` with an `OR` is still not told that a restore has taken back rows
which it has read. It gets the new rows and no error. The ledger gives 72000 for the same query, and so does `bills_changes` here.

Promise: guarantees.md, "Accepting a loss" (a query of `_changes` or `rejects` from a lost epoch gets 72000), postgres.md ("That holds
for ... tables without a key"), and ledger.md, "Following changes", which allows this form: "If the condition has an `OR`, do so on each side".
Steps: backup and dump at one epoch. A few epochs later the reader sees a reject. Both are restored. The reader asks for its next page,
`epoch > E OR (epoch = E AND log_offset > O)`, as ORMs write keyset paging. With --control it asks for `epoch > E`.
Cause: crates/processing/postgres/src/tables.rs `ends_of_gaps`. Its other cells are volatile, so PostgreSQL pushes down no condition that
names one of them, not even in part. Both ends of the gap then pass, as for a whole read. `(epoch, log_offset) > (E, O)` is silent too.
So is a bounded page, `epoch > E AND epoch <= E + 100`, which passes neither end. The ledger fails all three. The journal lists none."""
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
epoch, offset = ask("SELECT epoch, log_offset FROM rejects ORDER BY 1 DESC LIMIT 1")[0]
c.weir("down")

postgres.ask("CREATE DATABASE restored OWNER weir", "postgres")
subprocess.run(["psql", "-q", "-v", "ON_ERROR_STOP=1", *login, database := "restored"], check=True, capture_output=True)
c, done = restore(TMP + "/backup", "--take-over", "--connections", saved(postgres.toml.replace('database = "weir"', 'database = "restored"'), "toml"))
assert done.returncode == 0, said(done)
assert until(lambda: c.weir("set", "interval", "500ms"), 60, 1) and until(lambda: newest() > 10**9, 60), sentence(c)
reject(1, 2)
condition = f"epoch > {epoch}" + ("" if CONTROL else f" OR (epoch = {epoch} AND log_offset > {offset})")
answer = ask(f"SELECT epoch, log_offset FROM rejects WHERE {condition} ORDER BY 1, 2 LIMIT 100")
verdict(answer != "72000", f"the reject at offset {offset} of epoch {epoch} was read and is gone. `rejects WHERE {condition}` gives {answer}")
