"""Several users fill their shares of the catalog, one after another. It needs a secured cluster."""
import time

from .. import faults as f
from ..clients.brokers import on_any_broker
from ..history import expect, note

USERS, SHARE_IS_FULL = 5, 28  # INVALID_COMMIT_OFFSET_SIZE


def shares(world):
    cluster = world.cluster
    on_any_broker(world, world.random, "admin", lambda link: link.create("junk", 25) in (0, 36) or None)
    for number in range(USERS):
        password = cluster.ask("user", "add", f"greedy{number}", "--rights", "read")[1].split()[0]
        (cluster.credentials / f"passwords/greedy{number}").write_text(password)
    time.sleep(3)
    with f.fault(world, "users fill their shares", [], "P82", flood=True):
        groups = [fill(world, f"greedy{number}") for number in range(USERS)]
    note("shares", groups=groups)
    expect("P82", "the groups that each user got", groups, [groups[0]] * USERS)
    world.hold(8)

    # The catalog is now large. An empty voter has to fetch it, and then all have to read it.
    with f.disks_lost(world, [world.leader("meta")]):
        world.hold(3)
    with f.down(world, cluster.machines, promise="P39"):
        pass
    world.hold(8)


def fill(world, user):
    """The number of groups of 100 kB that fit."""
    def commit(link):
        code = link.commit(f"{user}-{count:03}", "junk", dict.fromkeys(range(25), 1), "x" * 4000)
        return code if code in (0, SHARE_IS_FULL) else None

    for count in range(400):
        if (code := on_any_broker(world, world.random, user, commit)) == SHARE_IS_FULL:
            return count
        if code is None:
            break
    raise RuntimeError(f"{user} never came to the end of its share")
