"""A job in SQL, in three versions, and its clients. The queries use only integers, so that SQLite answers them alike."""

import itertools
import json
from collections.abc import Iterator
from functools import partial
from random import Random
from typing import Any, ClassVar

import psycopg

from ..history import note, now
from . import ledger, plain

Records = Iterator[tuple[int, str | None, str | None]]  # Partitions, keys and values.
NO_SUCH_TABLE = "42P01"
SOURCES = """CREATE SOURCE events (id TEXT NOT NULL, customer BIGINT NOT NULL, slot BIGINT NOT NULL, units BIGINT)
    WITH (topic = 'events', dedup_by = 'id', dedup_for = '1 day');
CREATE SOURCE echoes (id TEXT NOT NULL, units BIGINT) WITH (topic = 'echoes', dedup_by = 'id', dedup_for = '1 day');
CREATE SOURCE plans (customer BIGINT PRIMARY KEY, tier BIGINT, price BIGINT NOT NULL, seats BIGINT NOT NULL)
    WITH (topic = 'plans');
"""
CHARGES = "SELECT u.customer, sum(units * price) AS charged FROM usage u JOIN plans p ON p.customer = u.customer"
FIRST = {
    "usage": "SELECT customer, slot, count(*) AS n, sum(units) AS units, max(units) AS most FROM events GROUP BY 1, 2",
    "charges": f"{CHARGES} GROUP BY 1",
    "tiers": "SELECT tier, min(price) AS low, count(DISTINCT u.customer) AS customers, sum(n) AS n "
    "FROM usage u LEFT JOIN plans p ON p.customer = u.customer GROUP BY 1",
    "unplanned": "SELECT DISTINCT customer FROM usage u "
    "WHERE NOT EXISTS (SELECT 1 FROM plans p WHERE p.customer = u.customer)",
    "dearest": "SELECT tier, customer, price FROM (SELECT tier, customer, price, "
    "row_number() OVER (PARTITION BY tier ORDER BY price DESC, customer) AS place FROM plans) s WHERE place <= 3",
    "equal_rows": "SELECT tier FROM plans WHERE price < 100",
    "echoed": "SELECT count(*) AS n FROM echoes",
    "total": "SELECT count(*) AS n, sum(charged) AS charged FROM charges",
    "shares": "SELECT customer, price / seats AS part FROM plans",  # It fails while any plan has no seats.
}
SECOND = FIRST | {
    "from_state": "SELECT slot, sum(n) AS n FROM usage GROUP BY 1",
    "from_log": "SELECT units % 10 AS digit, count(*) AS n, sum(units) AS units FROM events GROUP BY 1",
    "echoed_units": "SELECT sum(units) AS units FROM echoes",
}
THIRD = SECOND | {
    "charges": f"{CHARGES} WHERE slot <> 1 AND price > 200 GROUP BY 1",
    "joined": "SELECT tier, count(*) AS n FROM events e JOIN plans p ON p.customer = e.customer "
    "WHERE units > 950 GROUP BY 1",
    "echoed_digits": "SELECT units % 10 AS digit, count(*) AS n FROM echoes GROUP BY 1",
}
VERSIONS = [FIRST, SECOND, THIRD]
SINKS = {"charges": "charged", "shares": "part"}  # Views by customer, each with its other column.
# Each partition of `echoes` gets these records so many times, that an upgrade takes several epochs to read it again.
ECHOES, REPEATS = [(it, "k", json.dumps({"id": f"e{it}", "units": it})) for it in range(1000)], 1000


def text(views: dict[str, str]) -> str:
    lines = [f"CREATE MATERIALIZED VIEW {name} AS {query};\n" for name, query in views.items()]
    return SOURCES + "".join(lines + [f"CREATE SINK to_{it} FROM {it} WITH (topic = '{it}');\n" for it in SINKS])


def customer(chance: Random) -> int:
    return chance.randrange(chance.choice([3, 200])) * 0x9E3779B97F4A7C15 % 2**63


def events(chance: Random) -> Records:
    """A tenth have an earlier one's id, with other contents. A few do not fit."""
    for number in itertools.count():
        if chance.random() < 0.01:
            yield number % plain.PARTITIONS, None, chance.choice(["?", '{"id": "bad", "customer": "7", "slot": 0}'])
        identity = chance.randint(0, number) if chance.random() < 0.1 else number
        units = None if chance.random() < 0.05 else chance.randrange(-100, 1000)
        event = {"id": f"e{identity}", "customer": customer(chance), "slot": chance.randrange(3), "units": units}
        yield identity % plain.PARTITIONS, f"e{identity}", json.dumps(event)


def plans(chance: Random) -> Records:
    """A fifth are deletions. One customer has no seats for a few seconds, now and then."""
    for number in itertools.count():
        owner, seats = (1, number // 100 % 4) if number % 100 == 0 else (customer(chance), chance.randint(1, 9))
        key = {"customer": owner}
        plan = key | {"tier": chance.choice([None, 1, 2, 3]), "price": chance.randrange(1000), "seats": seats}
        yield owner % plain.PARTITIONS, json.dumps(key), json.dumps(plan) if chance.random() < 0.8 else None


def produce(world: Any, chance: Random, draw: Any, count: int) -> None:
    def on_delivery(record: list[str], error: Any, message: Any) -> None:
        if not error and message.offset() is not None and message.offset() >= 0:
            place = f"{topic}/{message.partition()}"
            note("fed", place=place, record=[message.offset(), *record])
            world.ends[place] = max(world.ends.get(place, 0), message.offset() + 1)

    topic, link, source = draw.__name__, plain.producer(world), draw(chance)
    while not world.stop_writing.wait(0.1):
        for partition, key, value in itertools.islice(source, count):
            link.produce(topic, value, key, partition, partial(on_delivery, [key or "", value or ""]))
        link.poll(0)
    link.flush(80)


def echo(world: Any, _: Random) -> None:
    link = plain.producer(world)
    for _turn, partition in itertools.product(range(REPEATS), range(plain.PARTITIONS)):
        for _offset, key, value in ECHOES:
            link.produce("echoes", value, key, partition)
        while len(link) > 50_000:
            link.poll(0.05)
    link.flush(80)


def rows(link: Any, table: str) -> list[list[int | None]]:
    return [[None if it is None else int(it) for it in row] for row in link.execute(f"SELECT * FROM {table}")]


def read_epoch(link: Any, node: str, epoch: int) -> None:
    """Records each view's rows, or why it has no answer."""
    start, views = now(), dict[str, Any]()
    link.execute(f"SET weir.epoch = {epoch}")
    for name in THIRD:
        try:
            views[name] = rows(link, name)
        except psycopg.Error as error:
            if "has no answer" in str(error):
                views[name] = str(error)
            elif error.sqlstate != NO_SUCH_TABLE:
                note("read-failed", how="as-of", node=node, start=start, state=error.sqlstate, said=str(error)[:200])
                raise
    listed = link.execute(f"SELECT topic, log_partition, next_offset FROM epoch_offsets WHERE epoch = {epoch}")
    offsets = {f"{topic}/{partition}": offset for topic, partition, offset in listed}
    rejects = link.execute("SELECT topic || '/' || log_partition, log_offset FROM rejects").fetchall()
    link.execute("RESET weir.epoch")
    note("views", node=node, start=start, epoch=epoch, offsets=offsets, rejects=rejects, views=views)


def read_newest(world: Any, chance: Random, node: str, link: Any) -> None:
    read_epoch(link, node, link.execute(ledger.NEWEST).fetchone()[0])


class Usage:
    topic, job = "events", text(FIRST)
    facts: ClassVar = {"events": "SELECT sum(n) FROM usage", "all_rejects": ledger.FACTS["all_rejects"]}

    def start(self, world: Any) -> None:
        world.spawn(world.writers, produce, events, 30)
        world.spawn(world.writers, produce, plans, 2)
        world.spawn(world.readers, echo)
        for node in world.cluster.founders:
            world.spawn(world.readers, ledger.keep_reading, node, read_newest, 8)

    def end(self, world: Any) -> None:
        pass

    def note_output(self, world: Any) -> None:
        with plain.connect(world) as link:
            for (epoch,) in link.execute("SELECT epoch FROM epochs ORDER BY 1").fetchall():
                read_epoch(link, "final", epoch)
            changes = rows(link, "usage_changes")
        found = (plain.read_input(world, it, with_keys=True) for it in ("events", "plans", *SINKS))
        logs = {place: partition["records"] for it in found for place, partition in it.items()}
        logs |= {f"echoes/{it}": ECHOES for it in range(plain.PARTITIONS)}
        note("sql-job", versions=VERSIONS, sinks=SINKS, logs=logs, usage_changes=changes)
