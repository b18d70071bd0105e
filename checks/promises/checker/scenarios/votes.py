"""Four of five voters' machines are replaced as docs/runbook.md says. Nobody brings `cluster.toml` up to date."""

import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .. import faults as f
from ..clients import brokers, ledger, operator
from ..cluster import send
from ..final import plan
from ..history import expect, wait_until
from ..network import address
from .within import trap


def voters(world: Any) -> list[str]:
    return sorted(it["planned"]["name"] for it in plan(world)["machines"] if it["planned"]["is_voter"])


def add_beside(world: Any, old: str) -> str:
    """From now on clients and faults go to the new machine in place of the old one."""
    cluster = world.cluster
    cluster.prepare(new := f"m{len(cluster.zones) + 1}", cluster.zones[old])
    roles = ["--roles", "store,log,ledger,coordinator", "--workers", 2]
    adding = ["add", new, "--host", address(new), "--zone", cluster.zones[old], *roles]
    cluster.command(*adding, "--timeout", "1s")
    cluster.start(new)
    cluster.must(*adding)
    for machines in (cluster.machines, cluster.founders):
        machines[machines.index(old)] = new
    ledger.start(world, [new])
    brokers.start_asking(world, new)
    world.spawn(world.readers, operator.scrape, new)
    return new


def kill(world: Any, old: str) -> None:
    """It may have stopped by itself, which is no crash here."""
    wait_until(lambda: not send(world.cluster.processes(old), signal.SIGKILL), 20, 0.02)
    world.cluster.supervisors[old].wait()


def kill_everything(world: Any, old: str, _: str) -> None:
    with f.down(world, world.cluster.machines, promise="P144"):
        kill(world, old)
    world.cluster.start(old)


def lose_the_old_machine(world: Any, old: str, _: str) -> None:
    kill(world, old)


def lose_the_new_disk(world: Any, _: str, new: str) -> None:
    with f.down(world, [new], promise="P144"):
        f.swap_disk(world, new)


def cut_the_new_machine_off(world: Any, old: str, new: str) -> None:
    with f.cut(world, [new]), world.cluster.network.dropping(f.both_ways([old], [new])):
        time.sleep(world.random.uniform(3, 8))


def is_refused_without_a_voter(world: Any, old: str, new: str) -> None:
    before = voters(world)
    with f.down(world, [world.random.choice(world.others(new))]):
        time.sleep(5)
        code, said = world.cluster.command("remove", old, "--timeout", "10s")
    world.await_whole()
    expect("P144", f"a removal while another voter is down: {said[-200:]}", [code, voters(world)], [1, before])


def begin_removal(world: Any, old: str) -> None:
    time.sleep(1)  # The processes have yet to read of the trap.
    world.cluster.command("remove", old, "--timeout", "15s")


def replace(world: Any, old: str, blow: Callable[[Any, str, str], None], is_first: bool) -> None:
    cluster, before = world.cluster, voters(world)
    with f.fault(world, f"{old} replaced: {blow.__name__.replace('_', ' ')}", [], "P144", change=True):
        new = add_beside(world, old)
        cluster.must("drain", old)
        if is_first:
            is_refused_without_a_voter(world, old, new)
        aged = new if is_first else world.random.choice(cluster.machines)
        f.back_up(world, [old, aged], "old")
        world.fresh_status(lambda it: not it["suspects"], 60)
        world.await_whole()
        with ThreadPoolExecutor(1) as pool:
            point = world.random.choice(["meta-before-handover", "meta-during-handover"])
            pid = trap(world, [old, new], point, 30, lambda: pool.submit(begin_removal, world, old))
            blow(world, old, new)
            send([pid], signal.SIGCONT)
        is_removed = wait_until(lambda: cluster.command("remove", old, "--timeout", "20s")[0] == 0, 120, 2)
        expect("P144", f"`weir remove {old}` ends well when it is run again", is_removed, True)
        expect("P144", "the voters", voters(world), after := sorted({*before, new} - {old}))
        expect(
            "P59", "a removed voter stops", wait_until(lambda: cluster.supervisors[old].poll() is not None, 90), True
        )
        expect("P144", "all voters catch up", world.await_whole(), True)

    # Neither of these disks has heard of the move.
    with f.fault(world, f"{old} returns with an old disk", [], "P145"), f.disks_lost(world, [aged], "old"):
        kill(world, old)
        f.swap_disk(world, old, "old")
        cluster.start(old)
    has_stopped = wait_until(lambda: cluster.supervisors[old].poll() is not None, 90)
    expect(
        "P145", "a removed voter with an old disk stops, and the voters", [has_stopped, voters(world)], [True, after]
    )
    expect("P145", "the cluster is whole after old disks", world.await_whole(), True)
    kill(world, old)
    del cluster.supervisors[old]
    world.hold(2)


def strike(world: Any) -> None:
    blows = world.random.sample([kill_everything, lose_the_old_machine, lose_the_new_disk, cut_the_new_machine_off], 4)
    for old, blow in zip(world.random.sample(world.others("m1"), 4), blows, strict=True):
        replace(world, old, blow, blow is blows[0])
    with f.down(world, world.cluster.machines, promise="P146"):
        pass
    with f.disks_lost(world, [world.random.choice(world.others("m1"))]):
        world.hold(3)
    expect("P146", "a file that names one machine which is left leads to a whole cluster", world.await_whole(), True)
