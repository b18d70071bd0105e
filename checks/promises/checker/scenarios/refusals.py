"""Clients send what the log must refuse, to any broker, from before the job's first start and through every fault."""

import json
import time
from contextlib import suppress
from random import Random
from typing import Any

from confluent_kafka import Consumer, TopicPartition

from ..clients import librdkafka, plain
from ..clients.brokers import on_any_broker
from ..clients.sequences import RETRIABLE
from ..history import expect, wait_until
from ..kafka import Link, batch
from . import event_time

TOPIC, GROUP, MEMBERS_OFFSET = "nexmark", "busy", 7
UNKNOWN_TOPIC, UNKNOWN_MEMBER, INVALID_TIMESTAMP, POLICY_VIOLATION, NON_EMPTY_GROUP, INVALID_RECORD = (
    3,
    25,
    32,
    44,
    68,
    87,
)
# The coordinator is loading, is not available, or is another broker.
ELSEWHERE = (14, 15, 16)
FORBIDDEN = json.dumps({"kind": "tick", "date_time": 1, "sort": "forbidden"})


def offend(world: Any, chance: Random, machine: str) -> None:
    while not world.stop_writing.wait(0.05):
        with suppress(OSError), Link(world.cluster, machine, "admin") as link:
            partition, later = chance.randrange(plain.PARTITIONS), int(1000 * time.time()) + 3_660_000
            passing = (UNKNOWN_TOPIC, *RETRIABLE)
            code = link.produce(TOPIC, partition, batch([FORBIDDEN]))[0]
            expect("P89", "a batch without idempotence", code, INVALID_RECORD, *passing)
            expect("P89", "more partitions", link.grow(TOPIC, plain.PARTITIONS + 1), POLICY_VIOLATION, *passing)
            code = link.produce(TOPIC, partition, batch([FORBIDDEN], link.new_producer(), 0, timestamp=later))[0]
            expect("P90", "a timestamp 61 minutes ahead", code, INVALID_TIMESTAMP, *passing)


def be_member(world: Any, chance: Random) -> None:
    """It never leaves, and its session outlasts every fault."""
    options = {"group.id": GROUP, "enable.auto.commit": False, "session.timeout.ms": 120_000}
    consumer = Consumer(librdkafka.settings(world.cluster, "reader") | options)
    consumer.subscribe([TOPIC])
    if not wait_until(lambda: consumer.consume(1000, 0.2) and consumer.assignment(), 60, 0):
        raise RuntimeError("the member got no partitions")
    consumer.commit(offsets=[TopicPartition(TOPIC, 0, MEMBERS_OFFSET)], asynchronous=False)
    for machine in world.cluster.machines:
        world.spawn(world.writers, meddle, machine)
    while not world.stop_reading.is_set():
        consumer.consume(1000, 0.5)


def meddle(world: Any, chance: Random, machine: str) -> None:
    while not world.stop_writing.wait(0.1):
        with suppress(OSError), Link(world.cluster, machine, "admin") as link:
            for offset in link.committed(GROUP, TOPIC, 1).values():
                expect("P91", "the offset of a group with a member", offset, MEMBERS_OFFSET)
            code = link.commit(GROUP, TOPIC, {0: chance.choice([0, 1000])})
            expect("P91", "an outsider's commit", code, UNKNOWN_MEMBER, *ELSEWHERE, *RETRIABLE)
            expect("P91", "an outsider's deletion", link.delete_group(GROUP), NON_EMPTY_GROUP, *ELSEWHERE, *RETRIABLE)


def prepare(world: Any, _: None) -> None:
    for machine in world.cluster.machines:
        world.spawn(world.writers, offend, machine)


def strike(world: Any) -> None:
    writers = len(world.writers)
    world.spawn(world.readers, be_member)
    wait_until(lambda: len(world.writers) > writers, 70)
    event_time.strike(world)


def afterwards(world: Any) -> None:
    stored = [value for it in plain.read_input(world, TOPIC).values() for _, value in it["records"]]
    for promise in ("P89", "P90"):
        expect(promise, "refused records in the log", stored.count(FORBIDDEN), 0)
    count = on_any_broker(world, world.random, "reader", lambda link: len(link.leaders(TOPIC)))
    expect("P89", "the partitions in the end", count, plain.PARTITIONS)
    said = world.cluster.ask("status", "--json")[1]
    counted = {it["hazard"] for it in json.JSONDecoder().raw_decode(said)[0]["refusals"] if it["count"]}
    expect("P89", f"the kinds of refusal that the status counts: {sorted(counted)}", len(counted), 3)
