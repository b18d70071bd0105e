"""Single flipped bits, on one machine at a time."""
import os
import re

from .. import faults as f

# A digit of a bookmark's timeline. A wrong one once made the leader believe that the voters had lost history.
TIMELINE = r"[0-9](?=[0-9a-f]*-[0-9]+(-[0-9a-f]{8})?\.bookmark)"


def rot(world):
    cluster, chance = world.cluster, world.random
    for pattern, places in [("*.bookmark", TIMELINE), ("*.bookmark", r"[0-9a-z]"), ("*.extent", r"[0-9a-z]")]:
        machine = world.victim()
        world.await_whole()
        with f.fault(world, f"a bit flipped in the name of {pattern}", [machine], "P38"):
            with f.down(world, [machine], promise="P38"):
                flip_in_name(chance, chance.choice(sorted(cluster.disk(machine).glob(f"store/{pattern}"))), places)
            world.hold(10)
            world.await_whole()

    # Most voters in turn. Unless each is mended while it runs, the restart is the cluster's end.
    for machine in chance.sample(cluster.machines, len(cluster.machines) // 2 + 1):
        world.await_whole()
        with f.fault(world, "a bit flipped in the journal", [machine], "P38"):
            flip_in_file(cluster.disk(machine) / "meta/voter.journal", 20)
            world.hold(30)
    world.await_whole()
    with f.down(world, cluster.machines, promise="P38"):
        pass
    world.hold(5)

    # Anywhere in the journal of a voter that is down, and so cannot write it again from memory.
    machine = world.leader("meta")
    world.await_whole()
    with f.fault(world, "a bit flipped in a stopped voter's journal", [machine], "P38"):
        with f.down(world, [machine], promise="P38"):
            journal = cluster.disk(machine) / "meta/voter.journal"
            flip_in_file(journal, chance.randrange(len(journal.read_bytes().rstrip(b"\0"))))
        world.hold(10)
        world.await_whole()


def flip_in_name(chance, path, places):
    place = chance.choice([it.start() for it in re.finditer(places, path.name)])
    path.rename(path.with_name(path.name[:place] + chr(ord(path.name[place]) ^ 1) + path.name[place + 1:]))


def flip_in_file(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
