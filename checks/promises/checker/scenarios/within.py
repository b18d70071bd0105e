"""What cannot be done to a process from outside: a jump of its clock, a stuck disk, a freeze at one line of the commit.

These use WEIR_FAULTS, whose file is `Faults` of crates/foundation/runtime/src/real/injected/mod.rs, in postcard's encoding.
"""
import signal
import time
from contextlib import contextmanager

from .. import faults as f
from ..cluster import send
from ..history import wait_until
from ..kafka import unsigned

COMMIT_GAP = ["coordinator-before-decision", "coordinator-after-decision", "sink-between-commits", "ledger-after-prepare",
              "log-before-sequencing", "log-after-sequencing"]


def impose(world, machines, disk_delay_ms=0, clock_s=0, trap=None):
    delay = unsigned(disk_delay_ms // 1000) + unsigned(disk_delay_ms % 1000 * 1_000_000)
    clock = unsigned(2000 * clock_s if clock_s >= 0 else -2000 * clock_s - 1)
    words = [unsigned(len(it)) + it.encode() for it in map(str, trap or [])]
    for machine in machines:
        (draft := world.cluster.folder / "draft").write_bytes(b"\0\0" + delay + b"\0" + clock + bytes([bool(trap)]) + b"".join(words))
        draft.rename(world.cluster.folder / f"{machine}.faults")


@contextmanager
def imposed(world, what, machines, promise, **effects):
    with f.fault(world, what, [] if "clock_s" in effects else machines, promise):
        impose(world, machines, **effects)
        yield
        impose(world, machines)


def trap(world, machines, point, seconds, bait=lambda: None):
    """Returns the id of the first process to get there, which stops."""
    (claim := world.cluster.folder / f"claim-{point}").unlink(missing_ok=True)
    impose(world, machines, trap=(point, claim))
    bait()
    is_trapped = wait_until(lambda: claim.exists() and claim.read_text(), seconds, 0.01)
    impose(world, machines)
    if not is_trapped:
        raise RuntimeError(f"no process stopped at {point}. Has the format of WEIR_FAULTS changed?")
    return int(claim.read_text())


def freeze_at(world, point, promise="P8", seconds=15):
    """The first process to get there stops. Then everything is killed, or it wakes once it has been replaced."""
    cluster = world.cluster
    world.await_whole()
    pid = trap(world, cluster.machines, point, seconds)
    with f.fault(world, f"frozen at {point}", [it for it in cluster.machines if pid in cluster.processes(it)], promise, stopped=True):
        if world.random.random() < 0.4:
            with f.down(world, cluster.machines, promise=promise):
                pass
        world.hold(6, 10)
        send([pid], signal.SIGCONT)
    world.hold(3)


def within(world):
    for point in COMMIT_GAP:
        freeze_at(world, point)
    for machines, seconds in [([world.leader("meta")], 3600), (world.cluster.machines, -864_000), (world.cluster.machines, 864_000)]:
        with imposed(world, f"clocks of {','.join(machines)} off by {seconds} s", machines, "P41", clock_s=seconds):
            time.sleep(2)
            f.crash(world, world.leader("coordinator"), "coordinator")
            world.hold(6)
    for role, delay_ms in [("log", 400), ("meta", 30_000), ("log", 30_000)]:
        world.await_whole()
        with imposed(world, f"each write takes {delay_ms} ms", [world.leader(role)], "P38", disk_delay_ms=delay_ms):
            world.hold(15)
        world.hold(5)
