"""A job in SQL through crashes, rescales, a jump of the clocks, and two upgrades whose catching up is struck."""

import subprocess
import time
from typing import Any

import psycopg

from .. import faults as f
from ..clients import ledger, views, windows
from ..history import expect, note, wait_until
from . import event_time, outside
from .changes import any_blow, rescale, struck
from .within import COMMIT_GAP, freeze_at, imposed


def ask(world: Any, view: str) -> str | None:
    try:
        with ledger.connect(world.cluster, "m1") as link:
            views.rows(link, view)
    except psycopg.Error as error:
        return "catching up" if "catching up" in str(error) else None
    return "whole"


def is_staged(world: Any) -> bool:
    return "The old views serve" in world.cluster.ask("status", seconds=10)[1]


def upgrade(world: Any, version: dict[str, str]) -> None:
    cluster, words, newest = world.cluster, ["upgrade", "--job", "next.sql"], list(version)[-1]
    (cluster.folder / "next.sql").write_text(views.text(version))
    world.await_whole()
    with f.fault(world, "weir upgrade", [], "P56", change=True):
        command = subprocess.Popen(cluster.command_line(*words), stdout=subprocess.DEVNULL, cwd=cluster.folder)
        wait_until(lambda: ask(world, newest) or is_staged(world), 60, 0.05)
        note("upgrade-struck", state=ask(world, newest) or is_staged(world) and "staged")
        command.kill()
        for machine in cluster.machines:
            f.crash(world, machine, "worker")
        for _ in range(3):
            time.sleep(world.random.uniform(0.2, 4))
            outside.blow(world)
        is_done = wait_until(lambda: cluster.command(*words)[0] == 0, 120, 2)
        expect("P57", "an upgrade ends well when it is run again", is_done, True)
        expect(
            "P150",
            f"the view {newest} answers within 60 s",
            wait_until(lambda: ask(world, newest) == "whole", 60),
            True,
        )
    outside.goes_on(world, "P150", "after an upgrade")


def strike(world: Any) -> None:
    chance, machines = world.random, world.cluster.machines
    world.hold(10)
    (world.cluster.folder / "job.sql").unlink()
    for version, point in zip(views.VERSIONS[1:], chance.sample(COMMIT_GAP[:4], 2), strict=True):
        for _ in range(3):
            outside.blow(world)
            time.sleep(chance.uniform(0, 6))
        freeze_at(world, point, "P147", 60)
        upgrade(world, version)
        rescale(world, chance.choice([1, 3, 11]))
        with any_blow(world):
            time.sleep(chance.uniform(1, 8))
    with f.disks_lost(world, [world.victim()]):
        world.hold(3)
    with imposed(world, "all clocks ten days ahead", machines, "P152", clock_s=864_000):
        world.hold(15)
    world.hold(5)


def with_windows(world: Any) -> None:
    """An upgrade whose view fails stays staged through faults, and is cancelled. The next one reads freed windows again."""
    cluster = world.cluster
    for name, text in (("failing.sql", windows.FAILING), ("last.sql", windows.LAST)):
        (cluster.folder / name).write_text(text)
    event_time.given_up(world)
    world.await_whole()
    code, said = cluster.command("upgrade", "--job", "failing.sql")
    expect("P181", "an upgrade whose view fails", [code, "division by zero" in said, is_staged(world)], [1, True, True])
    for _ in range(3):
        outside.blow(world)
        outside.goes_on(world, "P181", "while an upgrade is staged")
    rescale(world, 3)
    struck(world, ["upgrade", "--cancel"], lambda: not is_staged(world), 2)
    outside.goes_on(world, "P181", "after an upgrade was cancelled")
    note("last-upgrade")
    struck(world, ["upgrade", "--job", "last.sql"], lambda: not is_staged(world), 4)
    event_time.strike(world)
