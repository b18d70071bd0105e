"""A job with windows or timers, through crashes and rescales."""
import time

from .. import faults as f
from . import outside
from .changes import any_blow, rescale


def strike(world):
    chance = world.random
    with f.fault(world, "crashes and rescales", [], "P88"):
        for workers in chance.sample([1, 3, 11, 16], 4):
            for _ in range(chance.randint(2, 4)):
                outside.blow(world)
                time.sleep(chance.uniform(0, 5))
            with any_blow(world):
                time.sleep(chance.uniform(1, 8))
            rescale(world, workers)
            outside.goes_on(world, "P88", f"with {workers} workers")


def given_up(world):
    """Checkpoints wait for the stores after their barriers have moved the watermark, and are then given up."""
    for _ in range(8):
        world.await_whole()
        with f.paused(world, world.cluster.machines, "store"):
            time.sleep(world.scenario.interval + 1)
            f.crash(world, world.victim(), "worker")
        world.hold(2, 4)
