"""Jobs in SQL that are added beside billing, a producer for them, and readers of several jobs in one statement."""

import itertools
import time
from collections.abc import Iterator
from random import Random
from typing import Any

import psycopg

from ..history import note, now
from . import ledger, plain

# Every record of `readings` is in `seen` or in `rejects`, so their counts and the sums of their offsets are known.
COMMON = """CREATE SOURCE readings (p INT METADATA FROM 'partition', o BIGINT METADATA FROM 'offset', milli_wh BIGINT)
    WITH (topic = 'readings', repeats = 'allow');
CREATE SOURCE uses (customer BIGINT NOT NULL, units BIGINT NOT NULL) WITH (topic = 'uses', repeats = 'allow');
CREATE MATERIALIZED VIEW seen AS SELECT p, count(*) AS n, sum(o) AS offsets FROM readings GROUP BY p;
CREATE MATERIALIZED VIEW totals AS SELECT customer, count(*) AS n, sum(units) AS units FROM uses GROUP BY customer;
"""
PROGRAMS = {
    "tally": COMMON + "CREATE SINK tallied FROM totals WITH (topic = 'tallied');\n",
    "stuck": COMMON,
    "doomed": COMMON
    + "CREATE MATERIALIZED VIEW hoard AS SELECT p, o, milli_wh FROM readings;\n"
    + "CREATE MATERIALIZED VIEW broken AS SELECT customer, n / (n - n) AS part FROM totals;\n",
}
# Each gives rows of a label and three integers.
PARTS = [
    "SELECT '{0} epoch', coalesce(max(epoch), 0), 0::bigint, 0::bigint FROM {0}.epochs",
    """SELECT '{0} ' || topic, log_partition, next_offset, 0 FROM {0}.epoch_offsets
        WHERE epoch = (SELECT max(epoch) FROM {0}.epochs)""",
    "SELECT '{0} seen', p, n, offsets::bigint FROM {0}.seen",
    "SELECT '{0} rejects', log_partition, count(*), sum(log_offset)::bigint FROM {0}.rejects GROUP BY log_partition",
    "SELECT '{0} totals', customer, n, units::bigint FROM {0}.totals",
]


def uses(chance: Random) -> Iterator[tuple[int, dict[str, int], int]]:
    for number in itertools.count():
        use = {"customer": chance.randrange(chance.choice([2, 20])), "units": chance.randrange(-1000, 1_000_000)}
        yield number % plain.PARTITIONS, use, 0


def read(world: Any, chance: Random, node: str, link: Any) -> None:
    """Some of the jobs, with billing's epoch. It takes one statement, or a transaction with pauses."""
    if not (names := [it for it in list(world.jobs) if chance.random() < 0.7]):
        return
    queries = [PARTS[0].format("public"), *(part.format(name) for name in names for part in PARTS)]
    start, rows, is_transaction = now(), [], chance.random() < 0.2
    try:
        if is_transaction:
            with link.transaction():
                for query in chance.sample(queries, len(queries)):
                    rows += link.execute(query).fetchall()
                    time.sleep(chance.uniform(0, 0.4))
        else:
            rows = link.execute(" UNION ALL ".join(queries), prepare=chance.random() < 0.5).fetchall()
    except psycopg.Error as error:
        note("jobs-unread", node=node, start=start, names=names, state=error.sqlstate, said=str(error)[:200])
        raise
    jobs: dict[str, Any] = {it: {} for it in ("public", *names)}
    for label, *numbers in rows:
        name, part = label.split()
        jobs[name].setdefault(part, []).append([int(it) for it in numbers])
    for name, job in jobs.items():
        job["epoch"] = job["epoch"][0][0]
        if name in world.jobs:
            world.jobs[name] = offsets_of(job)
    note("jobs-read", node=node, start=start, is_transaction=is_transaction, jobs=jobs)


def offsets_of(job: dict[str, Any]) -> dict[str, int]:
    return {f"{topic}/{it}": offset for topic in ("readings", "uses") for it, offset, _ in job.get(topic, [])}


def note_output(world: Any) -> None:
    """The job `tally` must have committed all of `uses`."""
    with plain.connect(world) as link:
        query = "SELECT epoch, log_partition, next_offset FROM tally.epoch_offsets WHERE topic = 'uses' ORDER BY 1"
        offsets = link.execute(query).fetchall()
    logs = {it: plain.read_input(world, it) for it in ("uses", "tallied")}
    if any(len(it) < plain.PARTITIONS for it in logs.values()):
        raise RuntimeError("the added jobs' topics could not be read")
    note("jobs-output", offsets=offsets, **logs)


def start(world: Any) -> None:
    for node in world.cluster.founders:
        world.spawn(world.readers, ledger.keep_reading, node, read, 3)
