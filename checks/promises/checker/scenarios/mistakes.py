"""Floors rise, deleted topics come back, and an older moment of a backup is restored, all under faults."""

import json
import time
from datetime import UTC, datetime
from random import Random
from typing import Any

from confluent_kafka import KafkaError

from .. import faults as f
from ..clients import ledger, plain, topics
from ..clients.brokers import on_any_broker
from ..history import expect, now, wait_until
from . import backups, outside
from .changes import any_blow, struck
from .jobs import failure

COUNTER = """CREATE SOURCE readings (meter BIGINT) WITH (topic = 'readings', repeats = 'allow');
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM readings;
"""
COUNTED = """SELECT (SELECT max(epoch) FROM counter.epochs), (SELECT n FROM counter.total),
    sum(next_offset - coalesce((SELECT sum(g.next_offset - g.first_offset) FROM counter.log_gaps g
        WHERE g.topic = o.topic AND g.log_partition = o.log_partition AND g.next_offset <= o.next_offset), 0))
    FROM counter.epoch_offsets o WHERE epoch = (SELECT max(epoch) FROM counter.epochs)"""


def raise_the_floor(world: Any, intervals: int) -> None:
    """To about so many intervals after the first."""
    cluster, floor = world.cluster, world.scenario.load.first + 900 * intervals - 30
    words = ["table", "retain", "intervals", "--by", "start", "--for", f"{int(now()) - floor}s"]
    world.await_whole()
    code, said = cluster.command(*words)
    expect("P175", f"a floor without --delete: {said[-200:]}", [code, "Nothing was changed" in said], [1, True])
    query = f"SELECT 1 / count(*) FROM weir.table_floors WHERE floor_seconds >= {floor - 60}"
    expect("P175", "the floor has risen without --delete", failure(world, query) is None, False)
    struck(world, [*words, "--delete"], lambda: failure(world, query) is None, 2)


def write(world: Any, name: str) -> dict[str, Any]:
    """Adds to the topic `spare`, and returns all that it has."""
    plain.send_now(world, "spare", [(it % plain.PARTITIONS, f"{name} {it}", 0) for it in range(2000)])
    return dict(plain.read_input(world, "spare"))


def delete(world: Any) -> None:
    topics.insist(world, lambda link: link.delete_topics(["spare"]), KafkaError.UNKNOWN_TOPIC_OR_PART)


def deleted(world: Any) -> str:
    wait_until(lambda: world.cluster.ask("topic", "deleted")[0] == 0, 60)
    return str(world.cluster.ask("topic", "deleted")[1])


def undelete(world: Any, name: str) -> None:
    """The topic is deleted and brought back, each beside a fault. It loses a zone's disks in between."""
    before = write(world, name)
    end = before["spare/0"]["end"]

    def commit(link: Any) -> bool | None:
        """Once a topic has been deleted, a connection's very first request may have to be sent again."""
        return any(link.commit("savers", "spare", {0: end}) == 0 for _ in range(2)) or None

    expect("P174", "a group's commit is taken", on_any_broker(world, world.random, "reader", commit), True)
    with any_blow(world):
        time.sleep(world.random.uniform(0, 3))
    delete(world)
    outside.blow(world)
    with f.disks_lost(world, [world.victim()]):
        world.hold(3)
    struck(world, ["topic", "undelete", "spare"], lambda: "spare" not in deleted(world), 0.1)
    expect("P174", "a topic has come back with all its records", plain.read_input(world, "spare") == before, True)
    offsets = on_any_broker(world, world.random, "reader", lambda link: link.committed("savers", "spare", 1) or None)
    expect("P174", "a group's offset in a topic that has come back", offsets, {"spare/0": end})


def strike(world: Any) -> None:
    topics.create(world, "spare", {}, plain.PARTITIONS)
    world.hold(45)
    for turn in range(1, 4):
        raise_the_floor(world, 2 * turn)
        for _ in range(2):
            outside.blow(world)
            time.sleep(world.random.uniform(0, 5))
        undelete(world, f"turn {turn}")
    world.hold(10)


def count(world: Any, chance: Random, node: str, link: Any) -> None:
    epoch, counted, covered = link.execute(COUNTED).fetchone()
    if epoch:
        expect("P164", f"the records that an added job has counted at epoch {epoch}", counted, int(covered))
        world.jobs["counter"] = {"readings": counted}


def moments(world: Any) -> None:
    """All machines are destroyed, and the cluster goes back by about a minute, with its added job."""
    cluster = world.cluster
    (cluster.folder / "counter.sql").write_text(COUNTER)
    cluster.must("job", "add", "counter", "--job", "counter.sql", "--interval", "1s")
    (cluster.folder / "counter.sql").unlink()
    for node in cluster.founders:
        world.spawn(world.readers, ledger.keep_reading, node, count, 2)
    for place in ("first", "second"):
        cluster.must("backup", "--to", place, "--keep", "10s:1h")
        follower = backups.follow_under_faults(world, place)
        world.hold(25)
        wanted = now()
        world.hold(25)
        outside.blow(world)
        follower.catches_up("after the moment that is wanted")
        at = datetime.fromtimestamp(wanted, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        age = wanted - backups.replace(world, place, 5, follower, ["--at", at])["taken_at_ms"] / 1000
        # The backup is updated about every 10 s, and one update of each 10 s is kept.
        expect("P173", f"the moment is {age:.0f} s before the time that was asked for", 0 <= age <= 30, True)
        world.hold(10)
        before = json.dumps(world.jobs)
        has_grown = wait_until(lambda before=before: json.dumps(world.jobs) != before, 60)
        expect("P164", "an added job goes on after a restore", has_grown, True)
