"""Topics whose keys recur, so that recoding pays, and consumers that go back to any offset or timestamp in them."""

import uuid
from contextlib import suppress
from random import Random
from typing import Any

from confluent_kafka import Consumer, KafkaException, TopicPartition

from ..history import note, now
from . import plain, topics

CLUSTERS_RETENTION = 7 * 86_400


def numbered(chance: Random, number: int) -> topics.Drawn:
    """Wide keys, of which a few are hot and more keep coming. Some values are at the ends of 64 bits, or beyond."""
    meter = chance.randrange(chance.choice([5, 1000 + number // 50])) * 0x9E3779B97F4A7C15 % 2**63
    used = chance.randrange(-50, 5000) if chance.random() < 0.999 else chance.choice([2**63 - 1, -(2**63), 2**64])
    return str(meter), b'{"meter":%d,"at":%d,"used":%d}' % (meter, number // 100 * 10, used)


def named(chance: Random, number: int) -> topics.Drawn:
    """UUIDs, among which come records of other shapes."""
    if chance.random() < 0.02:
        return topics.assorted(chance, number)
    name = str(uuid.uuid5(uuid.NAMESPACE_OID, str(chance.randrange(1500))))
    return name, b'{"device":"%s","level":%d}' % (name.encode(), chance.randrange(100))


def ascending(chance: Random, number: int) -> topics.Drawn:
    """Larger records, with keys that never recur."""
    return f"{number:08}", b'{"order":%d,"note":"%s"}' % (number, chance.randbytes(100).hex().encode())


TOPICS = {"numbered": (numbered, {}), "named": (named, {}), "endless": (ascending, {"retention.ms": "-1"})}


def write_and_scan(world: Any, chance: Random, topic: str, draw: Any, pace: int) -> None:
    topics.produce(world, chance, topic, draw, pace)
    topics.scan(world, topic)


def start_writing(world: Any, topic: str, draw: Any, settings: dict[str, str], pace: int) -> None:
    topics.create(world, topic, settings)
    note("topic", topic=topic, settings=settings, partitions=topics.PARTITIONS, retention=CLUSTERS_RETENTION)
    world.spawn(world.writers, write_and_scan, topic, draw, pace)


def keep_seeking(world: Any, chance: Random) -> None:
    options = {"group.id": "unused", "enable.auto.commit": False, "check.crcs": True, "queued.min.messages": 100}
    small = {"max.partition.fetch.bytes": chance.choice([1000, 20_000, 100_000])}
    consumer = Consumer(plain.settings(world, "reader") | options | small)
    while not world.stop_writing.wait(chance.uniform(0, 1)):
        topic, partition = chance.choice(list(TOPICS)), chance.randrange(topics.PARTITIONS)
        with suppress(KafkaException):
            _, end = consumer.get_watermark_offsets(TopicPartition(topic, partition), 5) or (0, 0)
            if end < 2:
                continue
            start, offset, timestamp = now(), chance.randrange(end), None
            if chance.random() < 0.3:
                timestamp = offset + 1  # No record's number is below its offset, so some record is this late.
                (found,) = consumer.offsets_for_times([TopicPartition(topic, partition, timestamp)], 5)
                if found.error:
                    continue
                offset = found.offset
            consumer.assign([TopicPartition(topic, partition, offset)])
            records = [topics.describe(it) for it in consumer.consume(200, 3) if not it.error()]
            consumer.unassign()
            place = f"{topic}/{partition}"
            note("sought", start=start, place=place, offset=offset, timestamp=timestamp, records=records)


def start(world: Any) -> None:
    for topic, (draw, settings) in TOPICS.items():
        start_writing(world, topic, draw, settings, 6)
    for _ in range(3):
        world.spawn(world.readers, keep_seeking)
