"""Topics that are compacted, trimmed, deleted, or outlast the cluster's retention, through kills and empty disks."""

import itertools
import time
from random import Random
from typing import Any

from confluent_kafka import KafkaError
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from .. import faults as f
from ..clients import plain, topics
from ..history import expect, now
from ..judge.topics import YOUNGEST_COMPACTED
from . import outside
from .changes import any_blow


def remake(world: Any, _: Random) -> None:
    """Each life of one topic must have its own records, from just where the last one ended."""
    for life in itertools.takewhile(lambda _: not world.stop_writing.wait(3), itertools.count()):
        topics.create(world, "remade", {"retention.ms": "-1"}, plain.PARTITIONS)
        plain.send_now(world, "remade", [(it, life, 0) for it in range(plain.PARTITIONS)] * 2)
        for place, found in plain.read_input(world, "remade").items():
            expect("P114", f"the records of {place}", found["records"], [[2 * life + it, str(life)] for it in range(2)])
        topics.insist(world, lambda link: link.delete_topics(["remade"]), KafkaError.UNKNOWN_TOPIC_OR_PART)


def offend(world: Any, chance: Random) -> None:
    link = topics.admin(world)
    entry = ConfigEntry("cleanup.policy", "compact", incremental_operation=AlterConfigOpType.SET)
    while not world.stop_writing.wait(chance.uniform(0, 3)):
        compaction = link.incremental_alter_configs([ConfigResource("topic", "readings", incremental_configs=[entry])])
        for what, answers in (("compacting", compaction), ("deleting", link.delete_topics(["readings"]))):
            expect("P116", f"{what} the job's input fails", all(it.exception() for it in answers.values()), True)


def strike(world: Any) -> None:
    """Compaction begins once the cluster has run for five minutes, which with its stops takes over six."""
    chance, until = world.random, now() + YOUNGEST_COMPACTED + 210
    world.spawn(world.writers, remake)
    world.spawn(world.writers, offend)
    while now() < until:
        outside.blow(world)
        time.sleep(chance.uniform(0, 4))
        f.crash(world, world.leader("log"), "log")
        with any_blow(world):
            time.sleep(chance.uniform(1, 8))
        with f.disks_lost(world, [world.victim()]):
            world.hold(2, 6)
        outside.goes_on(world, "P37", "after kills and an empty disk")
        time.sleep(chance.uniform(0, 15))
