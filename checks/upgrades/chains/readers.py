"""Those who outlive an upgrade: a follower of `_changes`, an open connection, and the consumer of a sink."""

import json
from collections import Counter
from collections.abc import Iterator

import psycopg

from .cluster import Cluster, Connection
from .jobs import Job
from .oracle import Row, answer, difference, row_of
from .topics import consume

MUST_READ_AGAIN = "72000"


class Follower:
    """Keeps a copy of each view, by its name. Only an error makes it read a view again."""

    def __init__(self, cluster: Cluster, seen: Counter[str]) -> None:
        self.cluster, self.seen = cluster, seen
        self.connection: Connection = cluster.connect()
        self.copies: dict[str, tuple[int, Counter[Row]]] = {}

    def follow(self, job: Job, number: int) -> Iterator[str]:
        for name in job.views:
            try:
                if self.connection.closed:
                    self.connection = self.cluster.connect()
                yield from self.follow_view(name, job.has_key(name), number)
            except psycopg.Error as error:
                if error.sqlstate == MUST_READ_AGAIN:
                    self.copies.pop(name, None)

    def follow_view(self, name: str, has_key: bool, number: int) -> Iterator[str]:
        ledger, whole = self.connection, f"SELECT k, a, b FROM {name}"
        ledger.execute("RESET weir.epoch")
        (epoch,) = ledger.execute("SELECT max(epoch) FROM epochs").fetchone()
        ledger.execute(f"SET weir.epoch = {epoch}")
        # This fails in an epoch of the job before, whose view may have another key.
        ledger.execute(f"SELECT one FROM job_{number}")
        rows = Counter(map(row_of, ledger.execute(whole)))

        # It stays prepared for as long as the connection is open.
        prepared = answer(ledger, f"{whole} AS prepared", prepare=True)
        if isinstance(prepared, Counter) and prepared != rows:
            yield f"misread statement: {name} {difference(prepared, rows)}"

        if name in self.copies:
            last, copy = self.copies[name]
            changes = f"SELECT deleted, k, a, b FROM {name}_changes WHERE epoch > {last} ORDER BY epoch"
            for is_deleted, *values in ledger.execute(changes).fetchall():
                row = row_of(values)
                for old in [it for it in copy if has_key and it[0] == row[0]]:
                    del copy[old]
                copy[row] += 1 if not is_deleted else 0 if has_key else -1
                self.seen["changes"] += 1
            if copy != rows:
                yield f"misled follower: from epoch {last} to {epoch}, {name} {difference(copy, rows)}"
        self.copies[name] = epoch, rows


def read_sink(cluster: Cluster) -> tuple[Counter[Row], list[str]]:
    """The rows that its records leave, and those records which change nothing."""
    values: dict[str, str] = {}
    idle = []
    for line in consume(cluster.log, "news", "%k|%s"):
        key, value = line.split("|")
        if values.get(key, "NULL") == value:
            idle.append(line)
        values[key] = value
    rows = (json.loads(value) for value in values.values() if value != "NULL")
    return Counter(row_of(row[column] for column in "kab") for row in rows), idle
