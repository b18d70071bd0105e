"""The snapshots go to an S3 server."""
import time
from contextlib import contextmanager

from .. import faults as f
from ..history import expect, wait_until
from ..network import LOOPBACK, address
from ..servers import S3
from . import outside

CONNECTIONS = (f'[s3]\nbucket = "snapshots"\nprefix = "job"\nendpoint = "http://{address(LOOPBACK)}:{S3.port}"\n'
               'credentials_file = "{folder}/s3-keys"\n')


def prepare(world, _):
    S3(world.cluster, "m41")


def strike(world):
    server = world.cluster.servers[0]

    @contextmanager
    def wrong_secret():
        server.give_secret("wrong")
        yield
        server.give_secret("right")

    world.old_objects = server.objects()
    outside.outages(world, "P86", 2 * outside.usual_outages(world, "S3", [server]) + [("a wrong secret", 15, wrong_secret)])
    outside.weir_fails(world, "P86", [server])
    for share in (0.3, 1):
        damage(world, server, share)


def with_wrong_bits(world, content):
    wrong = bytearray(content)
    for block in range(0, len(wrong), 4096):
        wrong[world.random.randrange(block, min(block + 4096, len(wrong)))] ^= 1
    return wrong


def damage(world, server, share):
    """One bit in each block of some objects, which the job must read to recover. Its totals show whether it used them."""
    with f.fault(world, "objects damaged", [], "P86", excused=True):
        with f.down(world, world.cluster.machines, promise="P39"):
            sound = {path: content for path, content in server.objects().items() if world.random.random() < share}
            for path, content in sound.items():
                path.write_bytes(with_wrong_bits(world, content))
        outside.says(world, "P86", "damaged objects", "damaged") if share == 1 else time.sleep(15)
        for path, content in sound.items():
            path.write_bytes(content)
    outside.goes_on(world, "P86", "once sound copies are back")


def afterwards(world):
    server = world.cluster.servers[0]
    outside.is_refused(world, "an empty prefix", "s3.prefix", "empty")
    for path, content in server.objects().items():
        (folder := server.bucket / "copy" / path.parent.name).mkdir(parents=True, exist_ok=True)
        (folder / path.name).write_bytes(content)
    time.sleep(3 * world.scenario.interval)
    outside.is_refused(world, "an old copy", "s3.prefix", "copy")
    # Objects that were deleted come back, as if their requests had landed late.
    late = [path for path in world.old_objects if not path.exists()]
    for path in late:
        path.write_bytes(world.old_objects[path])
    wait_until(lambda: not any(it.exists() for it in late), 180)
    expect("P86", "old objects were deleted, and are deleted again", [bool(late), [it.name for it in late if it.exists()]], [True, []])
    world.cluster.kill(world.cluster.machines)
    for machine in world.cluster.machines:
        world.cluster.start(machine)
    outside.commits_again(world, "P86", "from what the sweeps have left")
