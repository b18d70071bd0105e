"""`weir backup` under faults, and `weir restore` on other machines, as docs/runbook.md says. All clients keep running."""

import json
import signal
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random
from typing import Any

from .. import faults as f
from ..history import expect, note, now, wait_until
from ..judge.topics import YOUNGEST_COMPACTED
from ..kafka import Link
from ..network import address
from . import kept, outside
from .changes import any_blow, rescale


class Follower:
    """`weir backup --follow`, as a service."""

    def __init__(self, world: Any, place: str) -> None:
        self.world, self.place, self.newest = world, place, 0.0
        self.start()

    def start(self) -> None:
        cluster = self.world.cluster
        line = cluster.command_line("backup", "--to", self.place, "--follow", "--json")
        with open(cluster.folder / "backup.txt", "a") as log:
            self.process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=log, cwd=cluster.folder)
        self.world.spawn(self.world.readers, self.listen, self.process.stdout)

    def listen(self, _world: Any, _chance: Random, lines: Any) -> None:
        for summary in map(json.loads, lines):
            note("backed-up", to=self.place, **summary)
            self.newest = summary["taken_at_ms"] / 1000

    def catches_up(self, when: str) -> None:
        since = now()
        wait_until(lambda: self.newest > since or self.process.poll() is not None, 120)
        expect("P119", f"the backup goes on {when}", [self.newest > since, self.process.poll()], [True, None])

    def await_writing(self) -> None:
        wait_until(lambda: any((self.world.cluster.folder / self.place).glob("draft-*")), 15, 0.002)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


def verify(world: Any, place: str, at: Sequence[str] = ()) -> dict[str, Any]:
    start, line = now(), [world.cluster.program, "restore", "--check", "--json", "--from", place, *at]
    done = subprocess.run(line, capture_output=True, text=True, cwd=world.cluster.folder, check=False)
    expect("P119", f"the place is whole: {done.stderr}", done.returncode, 0)
    summary: dict[str, Any] = json.loads(done.stdout)
    note("backup-checked", to=" ".join([place, *at]), start=start, **summary)
    return summary


def follow_under_faults(world: Any, place: str) -> Follower:
    follower = Follower(world, place)
    follower.catches_up("at first")
    follower.await_writing()
    outside.blow(world)
    verify(world, place)
    with f.disks_lost(world, [world.victim()]):
        time.sleep(world.random.uniform(0, 8))
    follower.await_writing()
    follower.process.send_signal(signal.SIGSTOP)
    with any_blow(world):
        time.sleep(world.random.uniform(5, 20))
    follower.process.send_signal(signal.SIGCONT)
    follower.catches_up("after faults")
    follower.await_writing()
    follower.kill()
    verify(world, place)
    follower.start()
    follower.catches_up("after it was killed")
    return follower


def replace(world: Any, place: str, size: int, follower: Follower | None = None, at: Sequence[str] = ()) -> Any:
    """Destroys all machines and any bucket's objects, and restores `size`. With no follower, the backup is final."""
    cluster = world.cluster

    def fill(machine: str) -> str:
        options = ["--from", place, *at, *["--take-over"] * bool(follower and cluster.servers)]
        return str(cluster.must("restore", "--name", machine, "--dir", cluster.disk(machine), *options))

    with f.fault(world, f"destroyed, and restored on {size}", cluster.founders, "P120", away=True):
        cluster.kill(cluster.machines)
        if follower:
            follower.kill()
        for machine in cluster.machines:
            f.swap_disk(world, machine)
        for path in (path for bucket in cluster.servers for path in bucket.objects()):
            path.unlink()
        summary = verify(world, place, at)
        cluster.supervisors.clear()
        cluster.machines = cluster.founders[:size]
        hosts = ",".join(f"{address(it)}@{cluster.zones[it]}" for it in cluster.machines)
        line = [cluster.program, "configure", "--from", place, "--hosts", hosts, "--workers", str(size + 2)]
        subprocess.run([*line, "--config", "next.toml"], cwd=cluster.folder, check=True, stdout=subprocess.DEVNULL)
        (cluster.folder / "next.toml").rename(cluster.config)
        with ThreadPoolExecutor() as pool:
            said = list(pool.map(fill, cluster.machines))
        expect("P120", "the marks that the machines print", len({it.split("the mark ")[1][:16] for it in said}), 1)
        is_seamless = ["no offset or epoch jumps" in it for it in said]
        expect("P122", "only a final backup is restored without a jump", is_seamless, [not follower] * size)
        if follower:
            time.sleep(2)  # Clients note what they were told before the end.
            note("restored", since=summary["taken_at_ms"] / 1000, **summary)
        for machine in cluster.machines:
            cluster.start(machine)
    outside.goes_on(world, "P120", f"after a restore on {size} machines")
    expect("P120", "the restored cluster is whole", world.await_whole(), True)
    return summary


def close(world: Any, place: str) -> None:
    """Takes a final backup, and strikes the closed cluster."""
    cluster = world.cluster
    summary = json.loads(cluster.must("backup", "--to", place, "--final", "--json").splitlines()[-1])
    start = now()
    note("backed-up", to=place, **summary)
    with f.down(world, cluster.machines, promise="P121"):
        time.sleep(1)
    world.await_whole(30)
    expect("P121", "a change of a closed cluster", cluster.command("set", "interval", "3s")[0], 1)
    for machine in cluster.machines:
        with suppress(OSError), Link(cluster, machine, "admin") as link:
            expect("P121", "a group's commit succeeds", link.commit("late", "readings", {0: 1}) == 0, False)
    note("stood-closed", start=start, **summary)


def move(world: Any, place: str, size: int) -> None:
    with f.fault(world, "closed for a move", [], "P121", excused=True):
        close(world, place)
        replace(world, place, size)


def strike(world: Any) -> None:
    """Five machines become three after a loss, one and then five by final backups, and five others after a loss."""
    cluster, began = world.cluster, now()
    kept.keep_and_reread(world, "before")

    follower = follow_under_faults(world, "first")
    rescale(world, 9)
    follower.await_writing()
    with f.fault(world, "a smaller cluster", cluster.founders[1:], "P120"):
        replace(world, "first", 3, follower)
        with f.fault(world, "closed, and reopened", [], "P121", excused=True):
            close(world, "second")
            cluster.must("backup", "--to", "second", "--reopen")
        expect("P122", "a backup is final after --reopen", verify(world, "second")["is_final"], False)
        outside.goes_on(world, "P122", "after --reopen")
        move(world, "second", 1)
        move(world, "third", 5)

    follower = follow_under_faults(world, "fourth")
    # So that the last backup has compacted records, on both sides of a gap.
    time.sleep(max(0, began + YOUNGEST_COMPACTED + 150 - now()))
    follower.await_writing()
    replace(world, "fourth", 5, follower)
    with f.disks_lost(world, [world.victim()]):
        world.hold(3)
    expect("P100", "a kept epoch after the restores", kept.ask_any(world, "before"), world.kept["before"])


def moves(world: Any) -> None:
    """A job with open windows and timers, and a program of its own, is moved twice."""
    world.hold(15)
    with f.fault(world, "a smaller cluster", world.cluster.founders[1:], "P88"):
        move(world, "first", world.random.choice([1, 3]))
        world.hold(10)
        move(world, "second", 5)
    with f.disks_lost(world, [world.victim()]):
        world.hold(3)
