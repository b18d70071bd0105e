"""Billing's ledger is in a bucket that is always as slow as a cloud's, and at times slower, failing or away."""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

import psycopg

from .. import faults as f
from ..clients import ledger
from ..history import expect, note, now, wait_until
from ..servers import DistantS3
from . import outside
from .changes import any_blow
from .within import freeze_at

SUMS = "SELECT count(*), sum(readings), sum(charge) FROM bills"


def start_bucket(world: Any) -> None:
    DistantS3(world.cluster, "m41")


@contextmanager
def weather(world: Any, what: str, excused: bool = False, **how: float) -> Iterator[None]:
    """Unless a recovery must read from the bucket meanwhile, commits have to go on."""
    with f.fault(world, f"the bucket {what}", [], "P170", excused=excused):
        world.cluster.servers[0].set_weather(**how)
        yield
        world.cluster.servers[0].set_weather()


def spoil_caches(world: Any, is_deleting: bool) -> None:
    """The nodes are then killed, and so forget what they had in memory."""
    files = [path for it in world.cluster.machines for path in world.cluster.disk(it).rglob("cache-*")]
    note("caches-spoilt", files=len(files), is_deleting=is_deleting)
    for path in files:
        with suppress(FileNotFoundError), open(path, "r+b") as cache:
            for offset in range(world.random.randrange(100), min(path.stat().st_size, 1 << 27) - 16, 3000):
                cache.seek(offset)
                cache.write(b"not these bytes!")
            if is_deleting:
                path.unlink()
    if not is_deleting:
        world.hold(10)
    for machine in world.cluster.machines:
        f.crash(world, machine, "ledger")


def sums(world: Any, epoch: int) -> str:
    """Or the SQLSTATE. It waits for a node that takes connections."""
    deadline = now() + 60
    while True:
        try:
            with ledger.connect(world.cluster, world.random.choice(world.cluster.founders)) as link:
                link.execute(f"SET weir.epoch = {epoch}")
                return str(link.execute(SUMS).fetchone())
        except psycopg.Error as error:
            if error.sqlstate or now() > deadline:
                return str(error.sqlstate)
            time.sleep(0.5)


def rests_on_the_bucket(world: Any) -> None:
    """Without its caches and its bucket, an epoch cannot be read. Afterwards it reads as before."""
    before = sums(world, epoch := world.epochs[-1])
    with f.fault(world, "S3 killed, and no caches", [], "P169", excused=True), outside.killed(world.cluster.servers):
        spoil_caches(world, is_deleting=True)
        time.sleep(5)
        got = sums(world, epoch)
    if got == before:
        raise RuntimeError("the ledger was read without the bucket, so this run shows nothing about that")
    expect("P169", "a query that needs a bucket which is away", got, "57P03")
    wait_until(lambda: sums(world, epoch) != "57P03", 60)
    expect("P169", "the same query once the bucket is back", sums(world, epoch), before)
    outside.goes_on(world, "P86", "once the bucket is back")


def strike(world: Any) -> None:
    chance = world.random
    world.hold(30)
    rests_on_the_bucket(world)
    spells = [
        lambda: weather(world, "is 30 times slower", slowness=30),
        lambda: weather(world, "fails one request in five", failing=0.2),
        lambda: weather(world, "fails every request", failing=1),
    ]
    for spell in chance.sample(spells, len(spells)):
        world.hold(15)
        with spell():
            time.sleep(10)
            outside.goes_on(world, "P170", "while the bucket is slow or failing")
            time.sleep(15)
    world.hold(10)
    spoil_caches(world, is_deleting=False)
    with weather(world, "fails one request in twenty", excused=True, slowness=2, failing=0.05):
        for _ in range(3):
            with any_blow(world):
                time.sleep(chance.uniform(1, 8))
            outside.blow(world)
            time.sleep(chance.uniform(3, 12))
    outside.goes_on(world, "P86", "after crashes beside a failing bucket")
    freeze_at(world, chance.choice(["coordinator-after-decision", "ledger-after-prepare"]), seconds=60)
    with f.disks_lost(world, [world.victim()]):
        world.hold(3)
    spoil_caches(world, is_deleting=True)
    world.hold(10)
    note("requests", counts=Counter((world.cluster.folder / "requests.txt").read_text().splitlines()))
