#!/usr/bin/env python3
"""Promises: P18 (PostgreSQL's answer, or an error), N32, N34 (`set_config` is supported), and in effect P15.
Steps: a reader who can send only one statement sets its zone or epoch in it: WITH s AS (SELECT set_config(…)) SELECT … FROM s, paid.
Weir neither makes the setting nor refuses. A payment falls on another day than in PostgreSQL, and a reader who asked for the named
epoch `january` gets the newest one, in that statement and all later ones. There is no fault. The control calls set_config by itself first.
Cause (read): `PruneColumns` (services/dialect/src/optimizer/columns.rs) drops each column that nothing reads, volatile calls too.
PostgreSQL keeps those. So the call never runs, and neither does Weir's guard against a setting that the same query needs."""
from lib_connectors import *
from lib_sqljobs import sql_cluster, produce
import psycopg

pg = Postgres()
c = sql_cluster("CREATE SOURCE s (k BIGINT PRIMARY KEY, cents BIGINT, t TIMESTAMPTZ) WITH (topic = 's'); CREATE MATERIALIZED VIEW paid AS SELECT * FROM s;")
pg.ask("CREATE TABLE paid AS SELECT timestamptz '2026-01-31 23:30Z' AS t")
for count, cents in enumerate([100, 250], 1):
    produce(c.kafka, "s", [({"k": 1}, {"k": 1, "cents": cents, "t": "2026-01-31T23:30:00Z"})])
    c.covered("s", count)
    if count == 1:
        c.weir("epoch", "keep", "january")


def ask(link, setting, value, column):
    call = f"SELECT set_config('{setting}', '{value}', false)"
    link.execute("SET TIME ZONE 'UTC'")
    if CONTROL:
        link.execute(call)
    queries = [f"WITH s AS ({'SELECT 1' if CONTROL else call}) SELECT {column} FROM s, paid", f"SELECT {column} FROM paid"]
    return [str(link.execute(query).fetchone()[0]) for query in queries]


wrong, day = [], ("TimeZone", "Europe/Berlin", "t::date")
for case, right in [(day, ask(pg.connect(), *day)), (("weir.epoch", "january", "cents"), ["100", "100"])]:
    try:
        if (got := ask(psycopg.connect(f"postgresql://weir@{c.ledger}/weir", autocommit=True), *case)) != right:
            wrong.append(f"with {case[0]} = {case[1]}, that statement and the next give {got}, not {right}")
    except psycopg.errors.FeatureNotSupported as error:
        print("refused, which is fine:", error)
verdict(wrong, "; ".join(wrong) or "no setting was dropped")
