"""One producer sends noise until the disks have no room for input. The job must go on, and nothing may be lost."""

import re
import subprocess
import time
from contextlib import suppress
from random import Random
from typing import Any

from .. import faults as f
from ..clients import librdkafka, operator, rereaders, topics
from ..history import expect, note, now, wait_until
from ..kafka import batch
from . import outside
from .poison import leader

DISK_MIB = 100
NOT_ENOUGH_REPLICAS = 19


def noise(chance: Random, _: int) -> topics.Drawn:
    return None, chance.randbytes(30_000)


def offer(world: Any, value: str) -> int | None:
    with suppress(OSError), leader(world, "offers", "producer") as link:
        return int(link.produce("offers", 0, batch([value]))[0])
    return None


def fill(world: Any) -> None:
    """A broker and a machine die on the way."""
    foretold, accepted, deadline = False, now(), now() + 300
    rereaders.start_writing(world, "noise", noise, {}, 1)
    time.sleep(10)
    f.crash(world, world.leader("log"), "log")
    with f.down(world, [world.victim()]):
        time.sleep(world.random.uniform(1, 5))
    while not world.status["sentence"].startswith("Producers are refused"):
        if now() > deadline:
            raise RuntimeError("the disks never ran out of room for input")
        accepted = now() if offer(world, "early") == 0 else accepted
        page = operator.request(world.cluster, "m1", "/metrics")[1]
        foretold |= bool(re.search(r"(?m)^weir_input_room_seconds [1-9]", page))
        time.sleep(1)
    note("out-of-room", start=accepted, sentence=world.status["sentence"])
    expect("P143", "the metrics foretold the end of the room", foretold, True)


def job_goes_on(world: Any, when: str) -> None:
    ends, seen = {it: world.ends[it] for it in world.covered}, len(world.epochs)
    is_done = wait_until(lambda: len(world.epochs) > seen + 2 and all(world.covered[it] >= ends[it] for it in ends), 60)
    expect("P142", f"the job commits all that was acknowledged, {when}", is_done, True)


def strike(world: Any) -> None:
    cluster, codes = world.cluster, {}
    topics.create(world, "offers", {}, 1)
    with f.fault(world, "input outruns the disks", [], "P142", excused=True):
        fill(world)
        for number in range(20):
            codes[f"late{number}"] = offer(world, f"late{number}")
        expect("P142", "a write is told to retry", NOT_ENOUGH_REPLICAS in codes.values(), True)
        job_goes_on(world, "while producers are refused")
        f.crash(world, world.victim(), "worker")
        job_goes_on(world, "after a worker's crash without room for input")
        for _ in range(3):
            with f.down(world, cluster.machines, promise="P142"):
                pass
            time.sleep(20)
            job_goes_on(world, "after all machines have restarted without room for input")
        for machine in cluster.machines:
            subprocess.run(["mount", "-o", f"remount,size={5 * DISK_MIB}m", cluster.disk(machine)], check=True)
    outside.goes_on(world, "P142", "once the disks have grown")
    stored = list(librdkafka.read_partition(world, "offers", 0).values())
    for value, code in codes.items():
        if code in (0, NOT_ENOUGH_REPLICAS):
            expect(
                "P142", f"the copies of a record that got the code {code}", stored.count(value.encode()), int(not code)
            )
    world.hold(10)
