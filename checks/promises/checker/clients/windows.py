"""A job in SQL with a watermark, windows and a join within a range of time, and its clients."""

import itertools
from collections.abc import Iterator
from random import Random
from typing import Any, ClassVar

import psycopg

from ..history import note, now
from . import ledger, plain

START = "(extract(epoch FROM window_start) * 1000)::bigint"
COMMON = """CREATE SOURCE clicks (id BIGINT, page BIGINT, is_paid BOOLEAN, t TIMESTAMPTZ,
    WATERMARK FOR t AS t - INTERVAL '5 seconds') WITH (topic = 'clicks', timestamps = 'milliseconds');
CREATE MATERIALIZED VIEW tumbling AS SELECT page % 3 AS part, window_start, count(*) AS n
    FROM TUMBLE(clicks, t, INTERVAL '10 seconds') GROUP BY 1, 2;
CREATE MATERIALIZED VIEW closed AS SELECT * FROM tumbling EMIT ON WINDOW CLOSE;
CREATE SINK closings FROM closed WITH (topic = 'closings');
CREATE MATERIALIZED VIEW unpaid AS SELECT o.id, o.t FROM clicks o LEFT JOIN clicks p
    ON p.page = o.page AND p.is_paid AND p.t BETWEEN o.t AND o.t + INTERVAL '8 seconds'
    WHERE NOT o.is_paid AND p.id IS NULL;
"""
HOPPING = """CREATE MATERIALIZED VIEW hopping AS SELECT window_start, {} AS n
    FROM HOP(clicks, t, INTERVAL '5 seconds', INTERVAL '20 seconds') GROUP BY 1;
"""
FIRST, FAILING, LAST = (COMMON + HOPPING.format(it) for it in ("-sum(id)", "sum(id / (id - id))", "max(id)"))
QUERIES = {
    "tumbling": f"SELECT part, {START}, n FROM tumbling",
    "closed": f"SELECT part, {START}, n FROM closed",
    "hopping": f"SELECT {START}, n::bigint FROM hopping",
    "unpaid": "SELECT count(*), coalesce(sum(id), 0)::bigint FROM unpaid",
    "rejects": "SELECT count(*), coalesce(sum(log_offset), 0)::bigint FROM rejects",
    "watermark": "SELECT (extract(epoch FROM watermark) * 1000)::bigint FROM watermarks WHERE source = 'clicks'",
    "offsets": f"SELECT log_partition, next_offset FROM epoch_offsets WHERE epoch = ({ledger.NEWEST})",
}


def clicks(chance: Random) -> Iterator[tuple[int, dict[str, int], int]]:
    """Their time runs four times as fast as a clock. Many are about as late as they may be."""
    for number in itertools.count(1):
        delay = chance.choice([0] * 6 + [chance.randrange(5000), 20 * chance.randrange(240, 260), 40_000])
        click = {"id": number, "page": chance.randrange(chance.choice([5, 300])), "is_paid": chance.random() < 0.5}
        yield chance.randrange(plain.PARTITIONS), click | {"t": 1_700_000_000_000 + 20 * number - delay}, 0


def read(world: Any, chance: Random, node: str, link: Any) -> None:
    start = now()
    try:
        with link.transaction():
            (epoch,) = link.execute(ledger.NEWEST).fetchone()
            answers = {name: link.execute(query).fetchall() for name, query in QUERIES.items()}
    except psycopg.Error as error:
        if "has no answer" in str(error):
            note("windows-failed", node=node, start=start, said=str(error)[:200])
        raise
    note("windows", node=node, start=start, epoch=epoch, **answers)


class Clicks:
    topic, job = "clicks", FIRST
    facts: ClassVar = {"all_rejects": ledger.FACTS["all_rejects"]}

    def start(self, world: Any) -> None:
        world.spawn(world.writers, plain.produce, self.topic, clicks)
        for node in world.cluster.founders:
            world.spawn(world.readers, ledger.keep_reading, node, read, 8)

    def end(self, world: Any) -> None:
        pass

    def note_output(self, world: Any) -> None:
        with plain.connect(world) as link:
            read(world, world.random, "final", link)
        note("closings", partitions=plain.read_input(world, "closings"))
