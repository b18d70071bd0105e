#!/usr/bin/env python3
"""Promises: P18, N32 and N34 (temporary tables).
Steps: a session whose zone is not UTC keeps a timestamptz[] in a temporary table. `@>`, `array_position` and `array_remove`
no longer find the time that the array has. PostgreSQL does. There is no fault. In the control the table is made in UTC.
Cause (inferred): a temporary table keeps its rows as text in the zone of that moment (services/sql/src/protocol/temporary.rs), and those
functions compare the items' texts (services/dialect/src/array/functions.rs)."""
from lib_connectors import *
import psycopg

pg, c = Postgres(), Cluster("--machines", "1", "--workers", "0")


def ask(link):
    link.execute(f"SET TIME ZONE '{'UTC' if CONTROL else 'Europe/Berlin'}'")
    link.execute("CREATE TEMP TABLE peaks AS SELECT t, ARRAY[t] AS times FROM (SELECT timestamptz '2026-01-31 12:00Z' AS t) x")
    link.execute("SET TIME ZONE 'Europe/Berlin'")
    return link.execute("SELECT times @> ARRAY[t], array_position(times, t), cardinality(array_remove(times, t)) FROM peaks").fetchone()


got, right = ask(psycopg.connect(f"postgresql://weir@{c.ledger}/weir", autocommit=True)), ask(pg.connect())
verdict(got != right, f"Weir answers {got}, and PostgreSQL {right}")
