"""What goes wrong around backups: places that are full, read-only or damaged, and restores that do not fit together."""

import json
import re
import shutil
import subprocess
import time
from typing import Any

from .. import faults as f
from ..clients import operator, plain, topics
from ..history import expect, note, now, wait_until
from . import outside
from .backups import Follower, close, replace, verify

ROOM = 60 << 20  # What the small place has beside the program.


def stored_bytes(world: Any) -> int:
    stores = [world.cluster.disk(it) / "store" for it in world.cluster.machines]
    return int(subprocess.run(["du", "-cb", *stores], capture_output=True, check=False).stdout.split()[-2])


def is_refused(world: Any, words: str, *command: object) -> None:
    code, said = world.cluster.command(*command)
    expect("P123", f"`weir {command[0]}` says `{words}`: {said[-300:]}", [code, words in said], [1, True])


def overfill(world: Any, follower: Follower) -> None:
    """A burst does not fit into the place. Then it expires, and the cluster fits again."""
    topics.create(world, "burst", {})
    link = plain.producer(world)
    follower.catches_up("before a burst")
    for _ in range(2 * ROOM // 50_000):
        link.produce("burst", world.random.randbytes(50_000))
    link.flush(60)
    time.sleep(2 * topics.RETENTION)
    # A file expires only once its broker has stopped writing to it.
    for machine in world.cluster.machines:
        f.crash(world, machine, "log")
    if not wait_until(lambda: stored_bytes(world) < 3 * ROOM / 2, 120, 1):
        raise RuntimeError("the burst has not expired")
    verify(world, follower.place)
    follower.catches_up("once the burst that filled its place has expired")
    said = (world.cluster.folder / "backup.txt").read_text()
    expect("P119", "the backup has said why it fell behind", "No space left" in said, True)


def damage(world: Any, place: str) -> None:
    cluster, spare = world.cluster, world.cluster.folder / "spare"
    for pattern in ("piece-*", "point-*"):
        for path in (struck := list((cluster.folder / place).glob(pattern))):
            path.write_bytes((sound := path.read_bytes())[:100] + bytes([sound[100] ^ 1]) + sound[101:])
        is_refused(world, "is not whole", "restore", "--name", "m1", "--dir", spare, "--from", place)
        for path in struck:
            path.unlink()
        cluster.must("backup", "--to", place)
        verify(world, place)


def places(world: Any) -> None:
    cluster, place = world.cluster, world.cluster.folder / "small"
    place.mkdir()
    size = cluster.program.stat().st_size + ROOM
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "place", place], check=True)
    try:
        (place / "lost+found").mkdir()
        follower = Follower(world, place.name)
        follower.catches_up("at first")
        is_refused(world, "another backup", "backup", "--to", "elsewhere")
        newest = follower.newest
        time.sleep(8)
        age = re.search(r"(?m)^weir_backup_age_seconds (.*)", operator.request(cluster, "m1", "/metrics")[1])
        expect("P126", f"the age is {age}", bool(age and 0 <= float(age[1]) <= now() - newest), True)
        overfill(world, follower)
        follower.kill()
        subprocess.run(["mount", "-o", f"remount,size={2 * size}", place], check=True)
        is_refused(world, "other files", "backup", "--to", cluster.disk("m1"))
        cluster.must("backup", "--to", place)
        damage(world, place.name)
        with f.fault(world, "closed for a move", [], "P121", excused=True):
            close(world, place.name)
            expect("P121", "a rolling restart of a closed cluster", cluster.command("restart")[0], 1)
            subprocess.run(["mount", "-o", "remount,ro", place], check=True)
            is_refused(world, "Allow writing there", "restore", "--name", "m1", "--dir", "spare", "--from", place)
            is_refused(world, "cannot write", "backup", "--reopen", "--to", place)
            subprocess.run(["mount", "-o", "remount,rw", place], check=True)
            replace(world, place.name, 5)
    finally:
        subprocess.run(["umount", "--lazy", place], check=True)


def back_up(world: Any, place: str) -> dict[str, Any]:
    shutil.rmtree(world.cluster.folder / place, ignore_errors=True)
    summary: dict[str, Any] = json.loads(world.cluster.must("backup", "--to", place, "--json"))
    note("backed-up", to=place, **summary)
    world.hold(6)
    return summary


def refill(world: Any, machines: list[str], place: str) -> None:
    for machine in machines:
        f.swap_disk(world, machine)
        world.cluster.must("restore", "--name", machine, "--dir", world.cluster.disk(machine), "--from", place)


def rejoins_empty(world: Any, machine: str, promise: str) -> None:
    with f.down(world, [machine], promise=promise):
        f.swap_disk(world, machine)
    expect(promise, "with an empty folder, that machine rejoins", world.await_whole(75), True)


def restore_one_machine(world: Any) -> None:
    """An operator takes `weir restore` for the way to replace one disk."""
    back_up(world, "later")
    world.await_whole()
    with f.fault(world, "restored alone, in a running cluster", [machine := world.victim()], "P37"):
        with f.down(world, [machine], promise="P37"):
            refill(world, [machine], "later")
        time.sleep(10)
        outside.goes_on(world, "P37", "beside a machine that was restored alone")
        rejoins_empty(world, machine, "P37")
    outside.goes_on(world, "P37", "once that folder is gone")


def restore_beside_a_survivor(world: Any) -> None:
    """One machine of the original is overlooked, and runs throughout."""
    summary, others = back_up(world, "later"), world.others(survivor := world.victim())
    with f.fault(world, "a survivor of the former incarnation", [survivor], "P97"):
        with f.down(world, others, promise="P120"):
            refill(world, others, "later")
            time.sleep(2)
            note("restored", since=summary["taken_at_ms"] / 1000, **summary)
        outside.goes_on(world, "P97", "beside a survivor of the former incarnation")
        rejoins_empty(world, survivor, "P97")


def restore_two_moments(world: Any, count: int, is_later: bool) -> None:
    """So many machines get another backup than the rest, are started all the same, and are then restored again."""
    machines, (chosen, mistaken) = world.cluster.machines, ("earlier", "later") if is_later else ("later", "earlier")
    summary = {place: back_up(world, place) for place in ("earlier", "later")}[chosen]
    odd = world.random.sample(machines, count)
    with f.fault(world, f"restored from a backup that is {mistaken} than the rest's", odd, "P123"):
        with f.down(world, machines, promise="P120"):
            refill(world, odd, mistaken)
            refill(world, world.others(*odd), chosen)
            time.sleep(2)
            note("restored", since=summary["taken_at_ms"] / 1000, **summary)
        time.sleep(20)
        with f.down(world, odd, promise="P123"):
            refill(world, odd, chosen)
        outside.goes_on(world, "P123", "once all machines have the same backup")
        expect("P120", "the cluster is whole once all machines have the same backup", world.await_whole(75), True)


def wrong_restores(world: Any) -> None:
    world.hold(5)
    restore_beside_a_survivor(world)
    restore_one_machine(world)
    for count, is_later in world.random.sample([(1, True), (1, False), (2, True), (2, False)], 4):
        restore_two_moments(world, count, is_later)
