"""What a user tries to read, and what the model says that it must get."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

from .clients import Clients, Refused
from .model import SHOPS, Model, Rows, totals_of
from .site import NotYet, eventually

TOTALS = ["totals", "sums"]
JOBS = ["theft", "audit"]
NAMED = "SET weir.epoch = 'month'"


def outcome_of(call: Callable[[], Any]) -> Any:
    try:
        return call()
    except Refused as refusal:
        print(f"    refused: {refusal.args[1].splitlines()[0]}")
        return refusal.args[0]


class Judge:
    """The first job must have covered all sales."""

    def __init__(self, clients: Clients, model: Model, seen: Counter[str]) -> None:
        self.clients, self.user, self.model, self.seen = clients, clients.user, model, seen

    def reads(self) -> list[Callable[[], None]]:
        """All that it can try."""
        tables = [(table, way) for table in [*TOTALS, "events"] for way in (self.scan, self.look_up, self.named)]
        tables += [(table, self.changes) for table in TOTALS]
        topics = [(topic, way) for topic in self.model.topics for way in (self.consume, self.query_topic)]
        ways = [*tables, *topics, *((job, self.added) for job in JOBS)]
        return [*(partial(way, name) for name, way in ways), self.list_topics]

    def expect(self, way: str, name: str, rows: list[Any] | None, call: Callable[[], Any]) -> None:
        """Without `rows`, there is nothing of that name."""
        print(f"  {self.user.name}: {way} of {name}")
        refusal = self.refusal(name, rows is not None)
        got = outcome_of(call)
        assert got == (refusal or rows), f"{way} of `{name}` by {self.user} gave {got}, and not {refusal or rows}"
        self.seen[f"{way} {'refused' if refusal == '42501' else 'in vain' if refusal else 'answered'}"] += 1

    def refusal(self, name: str, exists: bool) -> str | None:
        if not self.user.may_any("read"):
            return "login"
        return "42P01" if not exists else None if self.user.may("read", name) else "42501"

    def scan(self, table: str, way: str = "scan", setting: str = "") -> None:
        rows = (self.model.named or {} if setting else self.model.tables()).get(table)
        sql = f"SELECT {columns_of(table)} FROM {table}"
        self.expect(way, table, rows, lambda: self.clients.query(sql, None, setting))

    def named(self, table: str) -> None:
        if self.model.named:
            self.scan(table, "named epoch", NAMED)

    def look_up(self, table: str) -> None:
        rows, shops = self.model.tables().get(table), self.clients.draw.sample(SHOPS, 3)
        rows = rows and [row for row in rows if row[0] in shops]
        sql = f"SELECT {columns_of(table)} FROM {table} WHERE shop = ANY(%s)"
        self.expect("look-up", table, rows, lambda: self.clients.query(sql, [shops]))
        if self.user.may_any("read") and self.clients.query("SHOW weir.lookups") != [("0",)]:
            self.seen["short path"] += 1

    def changes(self, table: str) -> None:
        rows = [(max(row[1] for row in totals_of(self.model.sales)),)] if table == self.model.totals else None
        self.expect("changes", table, rows, lambda: self.clients.query(f"SELECT max(a) FROM {table}_changes"))

    def added(self, job: str) -> None:
        """It may be behind, but must have the totals of some first sales, and soon those of all."""
        sales, factor = self.model.sales, self.model.jobs.get(job)
        pasts = [totals_of(sales[:count], factor or 0) for count in range(len(sales))]
        table, setting = self.clients.draw.choice([(f"{job}.totals", ""), ("totals", f"SET search_path = {job}")])

        def read() -> Rows:
            rows = self.clients.query(f"SELECT shop, a, b FROM {table} WHERE shop = ANY(%s)", [SHOPS], setting)
            if rows in pasts and factor:
                raise NotYet(f"`{job}` has only {rows}")
            return rows

        self.expect(
            "added job", f"{job}.totals", totals_of(sales, factor) if factor else None, lambda: eventually(read)
        )

    def query_topic(self, topic: str) -> None:
        rows = sorted((value,) for value in self.model.topics[topic])
        self.expect("topic in SQL", topic, rows, lambda: self.clients.query(f"SELECT value FROM log.{topic}"))

    def consume(self, topic: str) -> None:
        may = self.user.may("read", topic)
        got = outcome_of(lambda: self.clients.consume(topic))
        assert got == (self.model.topics[topic] if may else "TOPIC_AUTHORIZATION_FAILED"), (self.user, topic, got)
        self.seen[f"fetch {'answered' if may else 'refused'}"] += 1

    def list_topics(self) -> None:
        listed = self.clients.topics()
        assert listed == set(filter(self.user.is_shown, self.model.topics)), f"{self.user} is shown {listed}"


def columns_of(table: str) -> str:
    return "shop, number, at" if table == "events" else "shop, a, b"
