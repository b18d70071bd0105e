"""Backups are put back as docs/runbook.md says, under clients that keep running."""

import re
import subprocess
import time
from typing import Any

from .. import faults as f
from ..history import expect, note, now
from . import kept, outside


def prepare(world: Any, _: None) -> None:
    """A file that has lost all of its machines but one."""
    cluster = world.cluster
    head, first, *_rest = re.split(r"(?m)^(?=\[\[machines?\]\])", cluster.config.read_text())
    (short := cluster.folder / "short.toml").write_text(head + first)
    short.chmod(0o600)
    line = [cluster.program, "format", "--config", short, "--name", "m1", "--dir", cluster.folder / "alone"]
    done = subprocess.run(line, capture_output=True, text=True, check=False)
    expect("P99", f"a shortened file is refused: {done.stderr}", [done.returncode, "voters" in done.stderr], [1, True])


def back_up(world: Any, name: str) -> float:
    """Returns the time after which all is lost if it is put back."""
    cluster = world.cluster
    world.await_whole()
    with f.down(world, cluster.machines, promise="P39"):
        for machine in cluster.machines:
            cluster.keep_logs(machine)
            subprocess.run(["cp", "-a", cluster.disk(machine), cluster.folder / f"{name}-{machine}"], check=True)
        world.old_objects = {path: content for it in cluster.servers for path, content in it.objects().items()}
        # Clients note what they were told before the stop.
        time.sleep(2)
        moment: float = now()
    outside.goes_on(world, "P39", "after a backup")
    return moment


def put_back(world: Any, name: str, machines: list[str], *options: str) -> None:
    cluster = world.cluster
    for machine in machines:
        f.swap_disk(world, machine)
        subprocess.run(["cp", "-a", cluster.folder / f"{name}-{machine}", cluster.disk(machine)], check=True)
        line = [cluster.program, "reincarnate", "--dir", cluster.disk(machine), *options]
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)


def restore(world: Any, name: str, since: float, machines: list[str], stopped: list[str]) -> None:
    with f.down(world, stopped, world.random.random() < 0.5, "P94"):
        # The kernel outlives a power cut here, and would deliver the dead processes' last answers after the restore.
        for machine in stopped:
            world.cluster.network.forget_connections(machine)
        put_back(world, name, machines)
        time.sleep(2)
        note("restored", since=since)


def lose_some_history(world: Any) -> None:
    outside.blow(world)
    outside.goes_on(world, "P34", "before a restore")
    world.hold(3, 6)


def restore_beside_a_former_folder(world: Any, is_late: bool) -> None:
    """One machine keeps its later folder. It starts once the others have gone on, or together with them."""
    cluster, name = world.cluster, "late" if is_late else "together"
    since = back_up(world, name)
    lose_some_history(world)
    others = world.others(former := world.random.choice(cluster.machines))
    with f.fault(world, f"a folder of the former incarnation, {name}", [former], "P97"):
        if is_late:
            with f.down(world, [former], promise="P97"):
                restore(world, name, since, others, others)
                outside.goes_on(world, "P94", "after a restore without one machine")
        else:
            restore(world, name, since, others, cluster.machines)
        time.sleep(5)
        outside.goes_on(world, "P97", f"beside a folder of the former incarnation that starts {name}")
        # All restart, so that the run can go on even if that has stopped them.
        with f.down(world, cluster.machines, promise="P97"):
            f.swap_disk(world, former)
        expect("P97", "with an empty folder, that machine rejoins", world.await_whole(), True)
    outside.goes_on(world, "P97", "once that folder is gone")


def restores(world: Any) -> None:
    cluster, chance = world.cluster, world.random
    kept.keep_and_reread(world, "before")

    since = back_up(world, "first")
    cluster.must("epoch", "keep", "lost")
    lose_some_history(world)
    restore(world, "first", since, cluster.machines, cluster.machines)
    outside.goes_on(world, "P94", "after a restore")
    expect("P96", "a name that was given after the backup", kept.ask_any(world, "lost"), kept.NO_SUCH_EPOCH)

    # One backup is put back twice, and each start is struck.
    since = back_up(world, "second")
    for _ in range(2):
        lose_some_history(world)
        restore(world, "second", since, cluster.machines, cluster.machines)
        for _ in range(2):
            time.sleep(chance.uniform(0.2, 3))
            outside.blow(world)
        outside.goes_on(world, "P94", "after a restore whose start was struck")

    for is_late in (True, False):
        restore_beside_a_former_folder(world, is_late)

    # A move. The judge allows no jump but at a restore.
    with f.down(world, cluster.machines, promise="P94"):
        for machine in cluster.machines:
            cluster.keep_logs(machine)
            subprocess.run(["cp", "-a", cluster.disk(machine), cluster.folder / f"moved-{machine}"], check=True)
        put_back(world, "moved", cluster.machines, "--nothing-lost")
    outside.goes_on(world, "P94", "after a move")
    expect("P100", "a kept epoch after the restores", kept.ask_any(world, "before"), world.kept["before"])
