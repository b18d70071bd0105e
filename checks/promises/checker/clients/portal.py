"""A portal's look-ups, its waits for a record, and a reader of a table that has a floor."""

from random import Random
from typing import Any

import psycopg

from ..history import expect, note, now
from . import ledger, plain, survivors

ROWS = "count(*) || ' ' || coalesce(sum(readings), 0)"
FLOOR = "coalesce((SELECT floor_seconds FROM weir.table_floors WHERE table_name = 'intervals'), 0)"
WRITTEN = "SELECT start, max(readings) AS readings FROM intervals_changes GROUP BY meter, start"
FLOORED = (
    f"SELECT ({ledger.NEWEST}), {FLOOR}, (SELECT {ROWS} FROM intervals), "
    f"(SELECT {ROWS} FROM ({WRITTEN}) w WHERE start >= {FLOOR})"
)


def look_up(world: Any, chance: Random, node: str, link: Any) -> None:
    account, start = chance.randrange(97), now()
    before = int(link.execute("SHOW weir.lookups").fetchone()[0])
    query = "SELECT month, readings, epoch FROM bills WHERE account = %s"
    rows = link.execute(query, [account], prepare=chance.random() < 0.7).fetchall()
    is_lookup = int(link.execute("SHOW weir.lookups").fetchone()[0]) > before
    note("looked-up", node=node, start=start, account=account, rows=rows, is_lookup=is_lookup)


def wait_for(world: Any, chance: Random, node: str, link: Any) -> None:
    """For the newest record that was acknowledged. Another node is then asked."""
    partition = chance.randrange(plain.PARTITIONS)
    if not (end := world.ends.get(f"readings/{partition}")):
        return
    with ledger.connect(world.cluster, chance.choice(world.cluster.founders)) as other:
        (epoch,) = link.execute("SELECT weir.wait_for('readings', %s, %s)", [partition, end - 1]).fetchone()
        query = "SELECT max(epoch), max(next_offset) FROM epoch_offsets WHERE topic = 'readings' AND log_partition = %s"
        seen, covered = other.execute(query, [partition]).fetchone()
    expect(
        "P179", f"offset {end - 1} and epoch {epoch}, once waited for", [covered >= end, seen >= epoch], [True, True]
    )


def read_floor(world: Any, chance: Random, node: str, link: Any) -> None:
    start, is_earlier = now(), chance.random() < 0.3
    if is_earlier:
        link.execute(f"SET weir.epoch = {ledger.recent_epoch(world, chance)}")
    with link.transaction():
        epoch, floor, rows, written = link.execute(FLOORED).fetchone()
        note("floor", node=node, start=start, epoch=epoch, floor=floor, rows=rows, written=written)
        try:
            with link.transaction():
                link.execute("SELECT count(*) FROM intervals WHERE start >= %s", [max(0, floor - 1)])
            state = None
        except psycopg.Error as error:
            if (state := error.sqlstate) in (None, "57P03"):
                raise
        expect("P176", f"a query from just below the floor {floor}", state, "72000" if floor else None)
    link.execute("RESET weir.epoch")


class Meters(survivors.Meters):
    def start(self, world: Any) -> None:
        super().start(world)
        for node in world.cluster.founders:
            for read, longest_pause in ((look_up, 0.3), (look_up, 10), (wait_for, 3), (read_floor, 5)):
                world.spawn(world.readers, ledger.keep_reading, node, read, longest_pause)

    def note_output(self, world: Any) -> None:
        with plain.connect(world) as link:
            note("bills", rows=link.execute("SELECT account, month, readings, epoch FROM bills_changes").fetchall())
