"""Stores that are slow or away when the voters need their bookmarks, and voters that are formatted again."""
import shutil
import time

from .. import faults as f
from ..clients.brokers import on_any_broker
from ..history import expect
from .within import impose, imposed


def bookmarks(world):
    cluster, chance = world.cluster, world.random
    for count in (2, 3, 5):
        world.await_whole()
        with f.paused(world, chance.sample(cluster.machines, count), "store"):
            time.sleep(chance.uniform(3, 6))
            f.crash(world, world.leader("meta"), "meta")
            time.sleep(chance.uniform(3, 6))
        world.hold(4)
    for delay_ms in (chance.choice([250, 400]), 700):
        lose_the_last_moment(world, delay_ms)
    format_four(world)


def nothing_is_served(world, promise, what):
    seen = len(world.epochs)
    time.sleep(15)
    expect(promise, f"new epochs, and the status, {what}", [len(world.epochs) - seen, world.status["level"]], [0, "critical"])


def lose_the_last_moment(world, delay_ms):
    """All disks are slow. Just after an acknowledgement, all voters and three stores go back to just before it."""
    cluster, folder = world.cluster, world.cluster.folder
    world.await_whole()
    with imposed(world, f"each write takes {delay_ms} ms", cluster.machines, "P39", disk_delay_ms=delay_ms):
        time.sleep(6)
        f.back_up(world, cluster.machines, "old")
        if not on_any_broker(world, world.random, "admin", lambda link: link.create(f"last-{delay_ms}", 1) in (0, 36) or None):
            raise RuntimeError("no topic could be created on slow disks")
        with f.fault(world, "old disks but for two stores", cluster.machines, "P48"):
            with f.down(world, cluster.machines, promise="P48"):
                impose(world, cluster.machines)
                keeping = world.random.sample(cluster.machines, 2)
                for machine in cluster.machines:
                    f.swap_disk(world, machine, "old", keep_as="newest")
                    if machine in keeping:
                        shutil.rmtree(cluster.disk(machine) / "store")
                        shutil.copytree(folder / f"newest-{machine}/store", cluster.disk(machine) / "store")
            time.sleep(2)
            nothing_is_served(world, "P48", "while two stores know more than the voters")
            with f.down(world, cluster.machines, promise="P48"):
                for machine in cluster.machines:
                    f.swap_disk(world, machine, "newest")
    world.hold(8)


def format_four(world):
    """The one machine that has kept its disk is down meanwhile."""
    cluster = world.cluster
    world.await_whole()
    wiped = world.others(absent := world.random.choice(cluster.machines))
    with f.fault(world, "four voters formatted again", wiped, "P49"), f.down(world, [absent], promise="P49"):
        with f.down(world, wiped, promise="P49"):
            for machine in wiped:
                f.swap_disk(world, machine, keep_as="newest")
                cluster.must("format", "--name", machine, "--dir", cluster.disk(machine))
        time.sleep(2)
        nothing_is_served(world, "P49", "while the fifth voter is down")
        with f.down(world, wiped, promise="P49"):
            for machine in wiped:
                f.swap_disk(world, machine, "newest")
    world.hold(8)
