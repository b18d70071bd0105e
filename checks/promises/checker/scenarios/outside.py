"""Faults and questions that all outside systems share."""
import itertools
import re
import signal
import time
from contextlib import contextmanager

from .. import faults as f, servers
from ..clients.plain import look_once
from ..history import expect, wait_until
from ..network import LOOPBACK
from .changes import rescale
from .failures import ROLES


@contextmanager
def killed(struck):
    for server in struck:
        server.kill()
    yield
    servers.start(struck)


@contextmanager
def paused(struck):
    for server in struck:
        server.signal(signal.SIGSTOP)
    yield
    for server in struck:
        server.signal(signal.SIGCONT)


def cut(world, struck, direction="both ways", machines=None):
    """From Weir's machines. The other clients still reach them."""
    places, machines = [it.place for it in struck], machines or world.cluster.machines
    if isinstance(struck[0], servers.S3):
        ends = {"both ways": ["dport", "sport"], "deaf": ["dport"], "unheard": ["sport"]}[direction]
        return world.cluster.network.dropping([(LOOPBACK, it) for it in machines], [f"tcp {end} {servers.S3.port}" for end in ends])
    return world.cluster.network.dropping({"both ways": f.both_ways(places, machines), "deaf": list(itertools.product(machines, places)),
                                           "unheard": list(itertools.product(places, machines))}[direction])


def goes_on(world, promise, when):
    ends = {place: max(offset, world.ends.get(place, 0)) for place, offset in dict(world.covered).items()}
    # Weir does not answer for the time that Apache Kafka needs to take records again.
    if world.brokers and not wait_until(lambda: all(world.ends[it] > ends[it] for it in ends), 120):
        raise RuntimeError(f"Kafka takes no records {when}")
    expect(promise, f"every partition commits within 60 s, {when}", wait_until(lambda: all(world.covered[it] > ends[it] for it in ends), 60), True)


def blow(world):
    """Kills some of Weir."""
    chance = world.random
    if chance.random() < 0.6:
        role = chance.choice(["coordinator", "worker", "worker", chance.choice(ROLES)])
        f.crash(world, world.leader("coordinator") if role == "coordinator" else world.victim(), role)
    else:
        with f.down(world, chance.sample(world.cluster.machines, chance.choice([1, 2, 5])), chance.random() < 0.5, "P39"):
            time.sleep(chance.uniform(0, 2))


def outages(world, promise, strikes):
    """Each is a name, its longest time, and a function that gives the fault. In half of them, some of Weir dies too."""
    chance = world.random
    for what, longest, strike in chance.sample(strikes, len(strikes)):
        with f.fault(world, what, [], promise, excused=True), strike():
            time.sleep(chance.uniform(0, longest))
            if chance.random() < 0.5:
                blow(world)
        goes_on(world, promise, f"after `{what}`")
        time.sleep(chance.uniform(0, 5))


def usual_outages(world, name, struck):
    return [(f"{name} killed", 5, lambda: killed(struck)), (f"{name} paused", 8, lambda: paused(struck)),
            *((f"{name} cut off, {it}", 30, lambda it=it: cut(world, struck, it)) for it in ("both ways", "deaf", "unheard"))]


def weir_fails(world, promise, struck):
    """The outside system is sound, but for one machine at a time that cannot reach it."""
    for _ in range(3):
        blow(world)
        time.sleep(world.random.uniform(0, 4))
    rescale(world, world.random.choice([4, 9]))
    goes_on(world, promise, "after crashes and a rescale")
    for machine in (lambda: world.leader("coordinator"), lambda: world.random.choice(world.others(world.leader("coordinator")))):
        world.await_whole()
        with f.fault(world, "cut from the outside system", [machine := machine()], "P36"), cut(world, struck, machines=[machine]):
            time.sleep(4)
            goes_on(world, "P36", f"while {machine} cannot reach the outside system")
        goes_on(world, promise, f"once {machine} reaches it again")


def is_refused(world, what, setting, value):
    before = world.cluster.ask("settings")
    code, said = world.cluster.command("set", setting, value)
    expect("P87", f"`weir set` refuses {what}, and changes nothing: {said[-200:]}", [code, world.cluster.ask("settings") == before], [1, True])


def says(world, promise, what, pattern):
    expect(promise, f"the status tells of {what}", wait_until(lambda: re.search(pattern, world.cluster.ask("status")[1]), 60, 1), True)


def commits_again(world, promise, when):
    """For when the load and its readers have ended."""
    epoch = look_once(world)
    expect(promise, f"epochs are committed within 60 s, {when}", wait_until(lambda: look_once(world) > epoch + 1, 60, 1), True)
