"""Faults that leave a machine half working: in one direction, for minutes, on a whole zone, on all alike, or during a change."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from .. import faults as f
from ..history import expect, wait_until
from .failures import in_turn


def leading(world, role):
    return world.leader({"voter": "meta", "meta": "meta", "coordinator": "coordinator"}.get(role, "log"))


@contextmanager
def filtered(world, machines, what, direction, match, verdict="drop"):
    """Only packets that fit `match`, and only those that arrive at `machines` ("in") or leave them ("out")."""
    others = world.others(*machines)
    links = {"in": list(itertools.product(others, machines)), "out": list(itertools.product(machines, others)),
             "both ways": f.both_ways(machines, others)}[direction]
    with f.fault(world, f"{what}, {direction}", machines, "P36"), world.cluster.network.dropping(links, [match], verdict):
        yield


def one_way(world):
    """A firewall's rule usually has a direction, and may answer with a reset."""
    def port(role, direction):
        is_refused = world.random.random() < 0.4
        return filtered(world, [leading(world, role)], f"{role} port {'refused' if is_refused else 'cut'}", direction,
                        f"tcp dport {f.PORTS[role]}", "reject with tcp reset" if is_refused else "drop")

    strikes = [lambda role=role, way=way: port(role, way) for role in f.PORTS for way in ("in", "out")]
    strikes += [lambda way=way: filtered(world, [world.victim()], "large packets lost", way, "meta length > 1200") for way in ("in", "out")]
    in_turn(world, world.random.sample(strikes, 8), 15, 20)


def no_new_connections(world):
    """As when a firewall's table is full. Open connections work, and a worker then dies and needs new ones."""
    @contextmanager
    def strike(role, direction):
        machine = leading(world, role)
        with filtered(world, [machine], "no new connections", direction, "tcp flags & (syn | ack) == syn"):
            time.sleep(2)
            f.crash(world, machine, role)
            yield

    cases = list(itertools.product(["worker", "log", "coordinator", "store", "meta"], ["in", "out"]))
    in_turn(world, [lambda it=it: strike(*it) for it in world.random.sample(cases, 7)], 15, 20)


def partial_faults(world):
    return [
        *(lambda role=role: f.firewall(world, leading(world, role), role) for role in ("store", "broker", "workers", "coordinator")),
        lambda: f.small_packets_only(world, world.victim()),
        *(lambda role=role: f.limping(world, leading(world, role), 300, 1, role) for role in ("worker", "store")),
    ]


def lasting(world):
    """Each fault outlasts two tries to take its machine back."""
    in_turn(world, world.random.sample(partial_faults(world), 3), 110, 110)


def limping_workers(world):
    """For long enough that a backlog which keeps growing passes a minute."""
    in_turn(world, [lambda: f.limping(world, world.leader("log"), 300, 1, "worker")], 180, 180)


def short_limps(world):
    """Each stop is too short to count as a late waking, and the process still gets about a hundredth of a processor."""
    in_turn(world, [lambda role=role: f.limping(world, world.leader("log"), 85, 0.5, role) for role in ("log", "")], 100, 100)


def zone_firewall(world, machine, role):
    return filtered(world, world.zone_of(machine), f"{role} port cut", "both ways", f"tcp dport {f.PORTS[role]}")


def zone_stores(world):
    """The case of `whole_zones` that cost most. The rule reaches the zone's machines 6 s apart, so they are found one by one."""
    @contextmanager
    def strike():
        zone = world.zone_of(world.random.choice(world.others(*world.zone_of(world.leader("coordinator")))))
        with f.fault(world, "store port cut, machine by machine", zone, "P36"), ExitStack() as rules:
            for machine in zone:
                links = f.both_ways([machine], world.others(*zone))
                rules.enter_context(world.cluster.network.dropping(links, [f"tcp dport {f.PORTS['store']}"]))
                time.sleep(6)
            yield

    for _ in range(2):
        world.fresh_status(lambda it: it["workers"] == world.scenario.workers, 90)
        in_turn(world, [strike], 15, 20)


def two_stores(world):
    """One machine reaches its own store and one other, which is one too few for a write."""
    def strike():
        machine = world.random.choice(world.others(world.leader("coordinator")))
        lost = world.random.sample(world.others(machine), 3)
        return f.partial_cut(world, machine, lost, [f"tcp dport {f.PORTS['store']}"], "store port cut")

    for _ in range(4):
        world.fresh_status(lambda it: it["workers"] == world.scenario.workers, 60)
        in_turn(world, [strike], 10, 12)


def whole_zones(world):
    def zone():
        return world.zone_of(world.victim())

    in_turn(world, [
        *(lambda role=role: zone_firewall(world, world.victim(), role) for role in ("store", "broker", "workers", "voter")),
        lambda: filtered(world, zone(), "large packets lost", "both ways", "meta length > 1200"),
        lambda: filtered(world, zone(), "a quarter of the packets lost", "both ways", "numgen random mod 100 < 25"),
    ], 15, 20)


def alike(world):
    """All machines are stopped in one rhythm. None is slower than another."""
    for stopped_ms, running_ms in world.random.sample([(150, 150), (300, 100), (600, 600), (200, 1000)], 4):
        world.fresh_status(lambda it: not it["suspects"], 120)
        world.await_whole()
        with f.all_limping(world, stopped_ms, running_ms):
            time.sleep(20)
        world.hold(5)


def hindered_changes(world):
    """The fault comes first, and stays until the command has returned, or for 90 s. Once it is mended, the command must end well."""
    chance = world.random
    for words in chance.sample([["rescale", "--workers", 15], ["rescale", "--workers", 6], ["restart"],
                                ["savepoint", "take", "hindered"], ["set", "worker_memory_mib", 256]], 5):
        world.await_whole()
        with ThreadPoolExecutor(1) as pool:
            with chance.choice(partial_faults(world)[:5])():
                time.sleep(chance.uniform(0, 8))
                running = pool.submit(world.cluster.command, *words, seconds=300)
                world.hold(15)
                wait_until(running.done, 75)
            code = running.result()[0]
        if code != 0 and words[0] != "savepoint":
            world.await_whole()
            code = world.cluster.command(*words, seconds=240)[0]
        if words[0] != "savepoint":
            expect("P57", f"`{words[0]}` ends well, at the latest when it is run again", code, 0)
        world.hold(3, 8)
