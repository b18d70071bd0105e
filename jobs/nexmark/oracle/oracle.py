#!/usr/bin/env python3
"""Runs the SQL beside this file on a folder's `events-*.json*`, and writes each query's rows to `QUERY.rows` there.

A row is its values with spaces between them. SQLite comes with Python; tens of millions of events need DuckDB.
"""

import argparse
import gzip
import json
import sqlite3
from pathlib import Path

NUMBERS = ["date_time", "id", "seller", "category", "expires", "auction", "bidder", "price"]
COLUMNS = {name: "BIGINT" for name in NUMBERS} | {name: "TEXT" for name in ["kind", "name", "city", "state"]}
TABLES = {
    "person": "id, name, city, state, date_time",
    "auction": "id, seller, category, date_time, expires",
    "bid": "auction, bidder, price, date_time",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("engine", choices=["sqlite", "duckdb"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("queries", nargs="+")
    options = parser.parse_args()

    load = load_sqlite if options.engine == "sqlite" else load_duckdb
    database = load(sorted(options.folder.glob("events-*.json*")))
    for kind, columns in TABLES.items():
        database.execute(f"CREATE TABLE {kind} AS SELECT {columns} FROM events WHERE kind = '{kind}'")
    for query in options.queries:
        cursor = database.execute(Path(__file__).with_name(f"{query}.sql").read_text())
        line = " ".join(["%s"] * len(cursor.description)) + "\n"
        with (options.folder / f"{query}.rows").open("w") as output:
            while rows := cursor.fetchmany(10_000):
                output.writelines(line % row for row in rows)


def load_sqlite(files):
    database = sqlite3.connect(":memory:")
    database.execute(f"CREATE TABLE events ({', '.join(f'{name} {kind}' for name, kind in COLUMNS.items())})")
    for file in files:
        with (gzip.open if file.suffix == ".gz" else open)(file, "rt") as lines:
            rows = ([event.get(name) for name in COLUMNS] for event in map(json.loads, lines))
            database.executemany(f"INSERT INTO events VALUES ({', '.join('?' * len(COLUMNS))})", rows)
    return database


def load_duckdb(files):
    import duckdb

    database = duckdb.connect()
    database.execute("SET enable_progress_bar = false")
    reading = f"read_json(?, format = 'newline_delimited', columns = {COLUMNS})"
    database.execute(f"CREATE TABLE events AS SELECT * FROM {reading}", [list(map(str, files))])
    return database


if __name__ == "__main__":
    main()
