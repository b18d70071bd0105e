"""Keeps TPC-H's 22 queries as views through inserts, deletes and updates, and compares them with DuckDB.

See README.md.
"""

import argparse
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb

Record = tuple[str, str | None]
Row = Sequence[Any]

# Each table's prefix, primary key, and columns. A column is text unless a sign after it gives its type.
TYPES = {"#": "BIGINT", "$": "NUMERIC(15, 2)", "@": "DATE"}
TABLES = {
    "region": ("r", "regionkey", "regionkey# name comment"),
    "nation": ("n", "nationkey", "nationkey# name regionkey# comment"),
    "supplier": ("s", "suppkey", "suppkey# name address nationkey# phone acctbal$ comment"),
    "customer": ("c", "custkey", "custkey# name address nationkey# phone acctbal$ mktsegment comment"),
    "part": ("p", "partkey", "partkey# name mfgr brand type size# container retailprice$ comment"),
    "partsupp": ("ps", "partkey suppkey", "partkey# suppkey# availqty# supplycost$ comment"),
    "orders": (
        "o",
        "orderkey",
        "orderkey# custkey# orderstatus totalprice$ orderdate@ orderpriority clerk shippriority# comment",
    ),
    "lineitem": (
        "l",
        "orderkey linenumber",
        "orderkey# partkey# suppkey# linenumber# quantity$ extendedprice$ discount$ tax$ returnflag linestatus "
        + "shipdate@ commitdate@ receiptdate@ shipinstruct shipmode comment",
    ),
}
# The specification's values for validation. That of query 11 depends on the scale.
PARAMETERS = [
    "90",
    "15|BRASS|EUROPE",
    "BUILDING|1995-03-15",
    "1993-07-01",
    "ASIA|1994-01-01",
    "1994-01-01|0.06|24",
    "FRANCE|GERMANY",
    "BRAZIL|AMERICA|ECONOMY ANODIZED STEEL",
    "green",
    "1993-10-01",
    "GERMANY|{fraction:.10f}",
    "MAIL|SHIP|1994-01-01",
    "special|requests",
    "1995-09-01",
    "1996-01-01",
    "Brand#45|MEDIUM POLISHED|49|14|23|45|19|3|36|9",
    "Brand#23|{container}",
    "300",
    "Brand#12|Brand#23|Brand#34|1|10|20",
    "forest|1994-01-01|CANADA",
    "SAUDI ARABIA",
    "13|31|23|29|30|18|17",
]
LIMITS = {2: 100, 3: 10, 10: 20, 18: 100, 21: 100}
UPDATES = {
    "supplier": "s_nationkey = (s_nationkey + 1) % 25",
    "customer": "c_acctbal = c_acctbal + 500",
    "partsupp": "ps_supplycost = ps_supplycost + 100",
    "orders": "o_orderdate = o_orderdate + 20",
    "lineitem": "l_quantity = l_quantity + 1, l_discount = 0.1 - l_discount",
}


def columns(table: str) -> dict[str, str]:
    prefix, _, words = TABLES[table]
    return {f"{prefix}_{word.rstrip('#$@')}": TYPES.get(word[-1], "TEXT") for word in words.split()}


def key(table: str) -> str:
    prefix, words, _ = TABLES[table]
    return ", ".join(f"{prefix}_{word}" for word in words.split())


def source(table: str, names: list[str]) -> str:
    declared = ", ".join(f"{name} {columns(table)[name]} NOT NULL" for name in names)
    return f"CREATE SOURCE {table} ({declared}, PRIMARY KEY ({key(table)})) WITH (topic = '{table}')"


def statements(folder: Path, number: int, scale: float) -> tuple[list[str], str]:
    """The plain views that a query needs, and the query."""
    text = (folder / f"{number}.sql").read_text().replace("day (3)", "day").replace("revenue:s", "supplier_revenue")
    # At a tiny scale, no part has the brand and the container of query 17.
    values = PARAMETERS[number - 1].format(fraction=0.0001 / scale, container="MED BOX" if scale >= 0.1 else "MED BAG")
    text = re.sub(r":(\d+)", lambda match: values.split("|")[int(match[1]) - 1], text)
    *views, query = (it.strip() for it in text.split(";") if it.strip() and not it.strip().startswith("drop"))
    return views, query + (f" limit {LIMITS[number]}" if number in LIMITS else "")


class Pipe:
    """Views in the memory of the test that started this script. Each request and each answer is a line of JSON."""

    def __init__(self, job: str) -> None:
        print(json.dumps({"Job": job}))

    def send(self, table: str, records: Iterable[Record]) -> None:
        print(json.dumps({"Records": [table, list(records)]}))

    def strike(self) -> None:
        """There is no machine to destroy."""

    def answers(self, views: Iterable[str]) -> dict[str, list[Row]]:
        print(json.dumps({"Answers": list(views)}), flush=True)
        return dict(json.loads(input()))

    def cost(self) -> str:
        return ""


class Cluster:
    """Five machines on this computer."""

    def __init__(self, weir: str, folder: Path, patience: float) -> None:
        from confluent_kafka import Producer

        self.weir, self.folder, self.patience = weir, folder, patience
        settings = {"enable.idempotence": True, "linger.ms": 50, "compression.type": "lz4", "message.timeout.ms": 0}
        self.producer = Producer({"bootstrap.servers": self.status()["kafka"], "log_level": 2, **settings})
        self.sent = 0
        self.ticks: dict[int, int] = {}

    def status(self) -> Any:
        return json.loads(subprocess.check_output([self.weir, "status", "--json", "--dir", self.folder]))

    def send(self, table: str, records: Iterable[Record]) -> None:
        for record_key, value in records:
            while len(self.producer) > 90_000:
                self.producer.poll(0.05)
            self.producer.produce(table, value, record_key)
            self.sent += 1

    def strike(self) -> None:
        """Kills the processes of a machine that has a worker, and deletes its folder. It never comes back."""
        processes = self.status()["processes"]
        machine = next(it["machine"] for it in processes if it["role"] == "worker")
        own = sorted((it for it in processes if it["machine"] == machine), key=lambda it: it["role"] != "machine")
        for process in own:
            with suppress(ProcessLookupError):
                os.kill(process["pid"], signal.SIGKILL)
        time.sleep(0.5)
        shutil.rmtree(own[0]["dir"])
        print(f"destroyed the machine {machine}", file=sys.stderr)

    def answers(self, views: Iterable[str]) -> dict[str, list[Row]]:
        import psycopg

        deadline = time.monotonic() + self.patience
        self.producer.flush(self.patience)
        covered = "SELECT sum(next_offset) FROM epoch_offsets WHERE epoch = (SELECT max(epoch) FROM epochs)"
        hosts, ports = (
            ",".join(parts) for parts in zip(*(it.split(":") for it in self.status()["ledger"]), strict=True)
        )
        with psycopg.connect(host=hosts, port=ports, user="weir", dbname="weir", autocommit=True) as ledger:
            while ledger.execute(covered).fetchall() != [(self.sent,)]:
                if time.monotonic() > deadline:
                    subprocess.run([self.weir, "status", "--dir", self.folder], check=False)
                    sys.exit(f"the job has not covered {self.sent} records after {self.patience} s")
                time.sleep(0.25)
            if rejected := ledger.execute("SELECT * FROM rejects LIMIT 3").fetchall():
                sys.exit(f"records were rejected: {rejected}")
            return {view: list(ledger.execute(f"SELECT * FROM {view}").fetchall()) for view in views}

    def cost(self) -> str:
        """What the workers have used since the last call."""
        used = 0
        for pid in (it["pid"] for it in self.status()["processes"] if it["role"] == "worker"):
            ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
            used, self.ticks[pid] = used + ticks - self.ticks.get(pid, 0), ticks
        return f", and {used / os.sysconf('SC_CLK_TCK'):.1f} s of the workers' CPU"


@contextmanager
def cluster(options: argparse.Namespace, job: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as temporary:
        folder, file = Path(temporary, "cluster"), Path(temporary, "tpch.sql")
        file.write_text(job)
        try:
            subprocess.run([options.weir, "up", "--dir", folder, "--job", file, *options.up.split()], check=True)
            yield Cluster(options.weir, folder, options.patience)
        finally:
            subprocess.run([options.weir, "down", "--dir", folder], check=False)


def difference(expected: list[Row], found: list[Row]) -> str | None:
    """DuckDB divides in floats. All else must be exactly equal. The ledger's rows end with columns of its own."""
    if len(expected) != len(found):
        return f"{len(found)} rows, and DuckDB has {len(expected)}"
    kinds = [next((type(it) for it in column if it is not None), str) for column in zip(*expected, strict=True)]

    def normal(row: Row) -> Row:
        pairs = zip(kinds, row[: len(kinds)], strict=True)
        return [(it is not None, kind(it or 0) if kind in (int, float, Decimal) else str(it)) for kind, it in pairs]

    for theirs, ours in zip(
        sorted(map(tuple, map(normal, expected))), sorted(map(tuple, map(normal, found))), strict=True
    ):
        for kind, a, b in zip(kinds, theirs, ours, strict=True):
            if a != b and not (kind is float and a[0] == b[0] and math.isclose(a[1], b[1], rel_tol=1e-12)):
                return f"{[it for _, it in ours]}, and DuckDB has {[it for _, it in theirs]}"
    return None


def check(
    weir: Pipe | Cluster, oracle: duckdb.DuckDBPyConnection, queries: dict[str, str], sent: dict[str, list[str]]
) -> None:
    """Each table's records have the columns that are `sent`."""
    answered, began = set(), time.monotonic()

    def send(table: str, rows: str, is_delete: bool = False) -> None:
        value = "NULL" if is_delete else f"to_json(struct_pack({', '.join(sent[table])}))"
        result = oracle.execute(f"SELECT to_json(struct_pack({key(table)})), {value} FROM (FROM {rows})")
        while records := result.fetchmany(100_000):
            weir.send(table, records)

    def insert(table: str, condition: str) -> None:
        send(table, f"all_{table} WHERE {condition}")
        oracle.execute(f"INSERT INTO {table} FROM all_{table} WHERE {condition}")

    def delete(table: str, condition: str) -> None:
        send(table, f"{table} WHERE {condition}", is_delete=True)
        oracle.execute(f"DELETE FROM {table} WHERE {condition}")

    def compare(step: str) -> None:
        nonlocal began
        answers, rows = weir.answers(queries), 0
        took = f"{time.monotonic() - began:.1f} s{weir.cost()}"
        for view, query in queries.items():
            expected: list[Row] = list(oracle.execute(query).fetchall())
            if problem := difference(expected, answers[view]):
                sys.exit(f"after {step}, {view} has {problem}")
            answered.update([view] if expected and expected[0][0] is not None else [])
            rows += len(expected)
        print(f"after {step}: {len(queries)} views agree on {rows} rows. It took {took}", file=sys.stderr)
        began = time.monotonic()

    def tenth(table: str) -> str:
        return f"hash({key(table).split(',')[0]}) % 10"

    for table in TABLES:
        insert(table, f"{tenth(table)} <> 0" if table in UPDATES else "true")
    compare("inserting nine tenths")
    for table in UPDATES:
        insert(table, f"{tenth(table)} = 0")
    compare("inserting the rest")
    for table, change in UPDATES.items():
        delete(table, f"hash({key(table)}, 1) % 20 = 0")
        if table == "lineitem":
            weir.strike()
        oracle.execute(f"UPDATE {table} SET {change} WHERE hash({key(table)}, 1) % 20 = 1")
        send(table, f"{table} WHERE hash({key(table)}, 1) % 20 = 1")
    compare("deleting and updating a twentieth each")
    delete("orders", "o_orderkey <= 400")
    delete("lineitem", "l_orderkey <= 400")
    compare("deleting a hundred orders")
    if empty := sorted(set(queries) - answered):
        sys.exit(f"these views were always empty, which proves little: {empty}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="what the example tpch_files wrote")
    parser.add_argument("--weir", default="weir", help="the program, or - to ask the process that started this one")
    parser.add_argument("--up", default="", help="further options of weir up")
    parser.add_argument("--patience", type=float, default=3600, help="seconds for the job to catch up")
    parser.add_argument("--queries", type=int, nargs="+", help="only these, with only the columns that they name")
    options = parser.parse_args()

    oracle, job, queries = duckdb.connect(config={"threads": 4, "autoinstall_known_extensions": False}), [], {}
    for table in TABLES:
        reader = "read_csv(?, delim = '|', header = false, auto_detect = false, columns = ?)"
        arguments = [str(options.folder / f"{table}.tbl"), columns(table) | {"nothing": "TEXT"}]
        oracle.execute(f"CREATE TABLE all_{table} AS SELECT * EXCLUDE nothing FROM {reader}", arguments)
        oracle.execute(f"CREATE TABLE {table} AS FROM all_{table} LIMIT 0")
    scale = oracle.execute("SELECT count(*) / 10000 FROM all_supplier").fetchall()[0][0]
    for number in options.queries or range(1, len(PARAMETERS) + 1):
        views, queries[f"q{number}"] = statements(options.folder, number, scale)
        for view in views:
            oracle.execute(view)
        job += [*views, f"CREATE MATERIALIZED VIEW q{number} AS {queries[f'q{number}']}"]
    named = " ".join([*job, *map(key, TABLES)])
    sent = {table: [it for it in columns(table) if it in named or not options.queries] for table in TABLES}
    text = ";\n".join([source(table, sent[table]) for table in TABLES] + job) + ";\n"
    (options.folder / "job.sql").write_text(text)
    with nullcontext(Pipe(text)) if options.weir == "-" else cluster(options, text) as weir:
        check(weir, oracle, queries, sent)


if __name__ == "__main__":
    main()
