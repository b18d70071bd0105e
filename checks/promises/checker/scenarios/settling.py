"""The log is recoded every few seconds, and may move to a bucket, while consumers read it again and producers retry."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from .. import faults as f
from ..clients import rereaders, survivors
from ..clients.brokers import on_any_broker
from ..history import expect, note, wait_until
from ..network import LOOPBACK
from ..servers import S3
from . import backups, bucket, outside
from .changes import any_blow
from .poison import leader
from .restores import back_up, put_back
from .within import freeze_at

STORAGE_ERROR = 56
NO_LEADER_HERE = (5, 6)


def start_clients(world: Any) -> None:
    rereaders.start(world)
    world.spawn(world.readers, survivors.count_the_topic, "m2")
    world.hold(20)


def kill_brokers(world: Any) -> None:
    """They forget their dictionaries and their producers' sequence numbers."""
    for machine in world.cluster.machines:
        f.crash(world, machine, "log")


def recoded(world: Any) -> None:
    start_clients(world)
    f.back_up(world, aged := [world.leader("log")], "old")
    for point in ("log-before-rewrite", "log-after-rewrite"):
        freeze_at(world, point, "P137", 60)
        with f.disks_lost(world, world.zone_of(world.leader("log"))):
            world.hold(3, 8)
        kill_brokers(world)
        with any_blow(world):
            time.sleep(world.random.uniform(3, 12))
    # The job's own input is recoded before it has read it.
    with f.paused(world, world.cluster.machines, "worker"):
        time.sleep(30)
    world.hold(5)
    with f.disks_lost(world, aged, "old"):
        world.hold(5)
    f.corrupt(world, world.victim())
    kill_brokers(world)
    world.hold(15)


def start_bucket(world: Any) -> None:
    S3(world.cluster, "m41")


def fetch(world: Any, topic: str, offset: int) -> int | None:
    """The error code of the first partition's leader, if it answers."""
    with suppress(OSError), leader(world, topic, "reader") as link:
        code = int(link.fetch(topic, 0, offset)[0])
        return None if code in NO_LEADER_HERE else code
    return None


def expect_fetch(world: Any, promise: str, what: str, topic: str, offset: int, code: int) -> None:
    codes = []

    def is_given() -> bool:
        codes.append(fetch(world, topic, offset))
        return codes[-1] == code

    wait_until(is_given, 20, 1)
    expect(promise, f"a fetch of {topic} at {offset} within 20 s, {what}", codes[-1], code)


def refuse_other_buckets(world: Any) -> None:
    for name, value in (("s3", "default"), ("s3.prefix", "empty")):
        code, said = world.cluster.command("set", name, value)
        expect("P141", f"`weir set {name} {value}`: {said[-300:]}", code, 1)


def offloaded(world: Any) -> None:
    start_clients(world)
    f.back_up(world, aged := [world.leader("log")], "old")
    for step in ("before-upload", "after-upload", "before-finish", "after-finish"):
        freeze_at(world, f"offload-{step}", "P138", 120)
    with f.disks_lost(world, aged, "old"):
        world.hold(3)
    refuse_other_buckets(world)
    with any_blow(world):
        time.sleep(world.random.uniform(3, 12))
    with f.disks_lost(world, [world.leader("log")]):
        world.hold(3)
    kill_brokers(world)
    world.hold(15)


def restores(world: Any) -> None:
    world.hold(70)
    refuse_other_buckets(world)
    backups.replace(world, "first", 5, backups.follow_under_faults(world, "first"))
    world.hold(40)
    backups.move(world, "second", 5)
    world.hold(40)
    kill_brokers(world)
    world.hold(5)


def copies(world: Any) -> None:
    """A copy of the folders takes the place of an original that has gone on, and shares its bucket."""
    cluster, server = world.cluster, world.cluster.servers[0]
    world.hold(40)
    since = back_up(world, "copy")
    world.hold(70)
    with f.down(world, cluster.machines, promise="P94"):
        # A sweep's flag holds no data, and the next sweep replaces it.
        originals = {path: it for path, it in server.objects().items() if not path.name.startswith("0-sweep-")}
        for path in world.old_objects.keys() - originals.keys():
            path.write_bytes(world.old_objects[path])
        put_back(world, "copy", cluster.machines)
        time.sleep(2)
        note("restored", since=since)
    for _ in range(3):
        outside.goes_on(world, "P94", "on a copy that shares the bucket")
        world.hold(15)
        outside.blow(world)
    left, later = server.objects(), originals.keys() - world.old_objects.keys()
    harmed = [path.name for path, content in originals.items() if left.get(path) != content]
    expect("P98", "the original wrote objects, and those that the copy has harmed", [bool(later), harmed], [True, []])
    world.await_whole()
    cluster.must("take-over")
    wait_until(lambda: not any(it.exists() for it in later), 180)
    expect("P86", "the original's later objects, after `weir take-over`", [it.name for it in later if it.exists()], [])
    with f.down(world, cluster.machines, promise="P86"):
        pass
    outside.goes_on(world, "P86", "from what the sweeps have left")


@contextmanager
def spoilt(world: Any, server: Any) -> Iterator[None]:
    """Every object is missing or has a wrong bit in each block. The servers are not there to see it happen."""
    with outside.killed([server]):
        sound = server.objects()
        for path, content in sound.items():
            path.write_bytes(bucket.with_wrong_bits(world, content)) if world.random.random() < 0.7 else path.unlink()
    yield
    for path, content in sound.items():
        path.write_bytes(content)


def ride_out(world: Any, what: str) -> None:
    """What is written from now on cannot leave the stores."""
    time.sleep(2)
    ends = on_any_broker(world, world.random, "reader", lambda link: link.offsets({"readings": 1}) or None)
    time.sleep(25)
    for when in (what, f"{what} and the brokers have restarted"):
        before = dict(world.ends)
        has_grown = wait_until(lambda before=before: all(world.ends[it] > before[it] for it in before), 30)
        expect("P140", f"every partition takes records while {when}", has_grown, True)
        expect_fetch(world, "P140", f"written while {when}", "readings", ends["readings/0"] + 1000, 0)
        if when == what:
            kill_brokers(world)
            time.sleep(3)
    expect_fetch(world, "P139", f"while {what}", "readings", 0, STORAGE_ERROR)


def outages(world: Any) -> None:
    cluster, server = world.cluster, world.cluster.servers[0]
    start_clients(world)
    world.hold(70)  # "Within a minute of recoding it".
    links = [(LOOPBACK, it) for it in cluster.machines]
    strikes = {
        "killed": outside.killed([server]),
        "cut off": cluster.network.dropping(links, [f"tcp dport {server.port}"]),
    }
    for how in world.random.sample(list(strikes), 2):
        with f.fault(world, f"S3 {how}", [], "P139", excused=True), strikes[how]:
            ride_out(world, f"the bucket is {how}")
        outside.goes_on(world, "P86", f"after the bucket was {how}")
        expect_fetch(world, "P139", "once the bucket is back", "readings", 0, 0)
    with f.fault(world, "objects damaged or missing", [], "P139", excused=True), spoilt(world, server):
        kill_brokers(world)
        time.sleep(15)
        expect_fetch(world, "P139", "while its object is damaged or missing", "readings", 0, STORAGE_ERROR)
        outside.says(world, "P139", "the log's lost objects", "has lost or damaged")
    outside.goes_on(world, "P86", "once sound objects are back")
    expect_fetch(world, "P139", "once sound objects are back", "readings", 0, 0)
    world.hold(10)
