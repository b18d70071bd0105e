"""librdkafka on topics with settings of their own: producers, readers of whole topics, deletions, and static members."""

import itertools
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

from ..history import note, now, wait_until
from . import plain, survivors

Drawn = tuple[str | None, bytes | None]  # A key and a value.
PARTITIONS = 2
RETENTION = 15  # The cluster's, in seconds.
COMPACT = {"cleanup.policy": "compact", "min.cleanable.dirty.ratio": "0.01"}
TOPICS: dict[str, dict[str, str]] = {
    "compacted": COMPACT,
    "purged": COMPACT | {"delete.retention.ms": "20000"},
    "lasting": {"retention.ms": "-1"},
    "trimmed": {"retention.ms": "3600000"},
    "brief": {},
}


def admin(world: Any) -> Any:
    return AdminClient(plain.settings(world, "admin"))


def insist(world: Any, request: Callable[[Any], dict[Any, Any]], *harmless: int) -> None:
    """Repeats an administrator's request until it succeeds, or gets an error which says that an earlier try did."""

    def succeeds() -> bool:
        try:
            for answer in request(link).values():
                answer.result()
        except KafkaException as error:
            return error.args[0].code() in harmless
        return True

    link = admin(world)
    if not wait_until(succeeds, 120):
        raise RuntimeError("a change of a topic never succeeded")


def create(world: Any, topic: str, settings: dict[str, str], partitions: int = PARTITIONS) -> None:
    wanted = [NewTopic(topic, partitions, config=settings)]
    insist(world, lambda link: link.create_topics(wanted), KafkaError.TOPIC_ALREADY_EXISTS)


def set_retention(world: Any, topic: str, milliseconds: str) -> None:
    entry = ConfigEntry("retention.ms", milliseconds, incremental_operation=AlterConfigOpType.SET)
    change = [ConfigResource("topic", topic, incremental_configs=[entry])]
    insist(world, lambda link: link.incremental_alter_configs(change))


def digest(*parts: object) -> int:
    return zlib.crc32(repr(parts).encode())


def describe(message: Any) -> list[int]:
    """A record's timestamp is its number."""
    return [message.offset(), message.timestamp()[1], digest(message.key(), message.value(), message.headers())]


def assorted(chance: Random, number: int) -> Drawn:
    """Keys are hot, rare or absent. Values are JSON of one shape, other bytes, empty or null."""
    name = chance.choice([None, *[f"hot{chance.randrange(20)}"] * 4, *[f"rare{chance.randrange(5000)}"] * 5])
    regular = b'{"number":%d,"cents":%d}' % (number, chance.randrange(-(10**9), 10**9))
    return name, chance.choice([None, None, b"", chance.randbytes(chance.randrange(2000)), *[regular] * 26])


def produce(
    world: Any, chance: Random, topic: str, draw: Callable[[Random, int], Drawn] = assorted, pace: int = 1
) -> None:
    """It sends about 40 records a second, times `pace`."""

    def on_throttle(event: Any) -> None:
        note("throttled", topic=topic, seconds=event.throttle_time)

    def on_delivery(sent: dict[str, Any], error: Any, message: Any) -> None:
        note("written", **sent, is_acknowledged=not error, offset=None if error else message.offset())

    def send(number: int) -> None:
        name, value = draw(chance, number)
        key, partition = name and name.encode(), chance.randrange(PARTITIONS)
        headers = [("trace", chance.randbytes(4))] if chance.random() < 0.05 else None
        sent = {"place": f"{topic}/{partition}", "number": number, "key": name, "is_tombstone": value is None}
        sent |= {"digest": digest(key, value, headers), "start": now()}
        link.produce(topic, value, key, partition, partial(on_delivery, sent), timestamp=number, headers=headers)

    numbers = itertools.count(1)
    while not world.stop_writing.is_set():
        codec = chance.choice(["none", "lz4", "gzip", "snappy", "zstd"])
        link = plain.producer(world, throttle_cb=on_throttle, **{"compression.type": codec})
        try:
            until = now() + 30
            while now() < until and not world.stop_writing.wait(0.3):
                for number in itertools.islice(numbers, pace * chance.choice([1, 1, 2, 2, 3, 5, 8, 80])):
                    send(number)
                link.poll(0)
            link.flush(300)
        except (KafkaException, SystemError) as error:
            note("producer-restarted", said=str(error))


def scan(world: Any, topic: str) -> None:
    """Reads a topic from its start to its end."""
    options = {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    consumer = Consumer(plain.settings(world, "reader") | options | {"enable.partition.eof": True, "check.crcs": True})
    start, found = now(), {it: list[list[int]]() for it in range(PARTITIONS)}
    consumer.assign([TopicPartition(topic, it, OFFSET_BEGINNING) for it in found])
    while found and now() < start + 60:
        for message in consumer.consume(10_000, 0.3):
            if (partition := message.partition()) not in found:
                continue
            if not message.error():
                found[partition].append(describe(message))
            elif message.error().code() == KafkaError._PARTITION_EOF:
                note("scan", start=start, place=f"{topic}/{partition}", records=found.pop(partition))
    consumer.close()


def keep_scanning(world: Any, chance: Random) -> None:
    while not world.stop_writing.wait(chance.uniform(0, 4)):
        scan(world, chance.choice(list(TOPICS)))


def keep_deleting(world: Any, chance: Random) -> None:
    link, reader = admin(world), Consumer(plain.settings(world, "reader") | {"group.id": "unused"})
    while not world.stop_writing.wait(chance.uniform(2, 15)):
        with suppress(KafkaException):
            partition = chance.randrange(PARTITIONS)
            first, end = reader.get_watermark_offsets(TopicPartition("trimmed", partition), 5)
            asked = {"place": f"trimmed/{partition}", "before": min(end, first + chance.randrange(1, 200))}
            note("deleting", **asked)
            for answer in link.delete_records([TopicPartition("trimmed", partition, asked["before"])]).values():
                answer.result()
            note("deleted", **asked)


def be_static_member(world: Any, chance: Random, name: str) -> None:
    """It restarts now and then, and commits only what it has noted."""
    options = {"group.id": "static", "group.instance.id": name, "auto.offset.reset": "earliest"}
    tuning = {"enable.auto.offset.store": False, "auto.commit.interval.ms": 500, "session.timeout.ms": 20_000}
    while not world.stop_reading.is_set():
        consumer, until = Consumer(plain.settings(world, "reader") | options | tuning), now() + chance.uniform(10, 60)
        consumer.subscribe(["lasting"])
        with suppress(KafkaException):
            while not world.stop_reading.is_set() and (now() < until or world.stop_writing.is_set()):
                messages = [it for it in consumer.consume(2000, 0.5) if not it.error()]
                if messages:
                    note("member-got", member=name, records=[describe(it) for it in messages])
                for message in messages:
                    consumer.store_offsets(message)
        consumer.close()


class Meters(survivors.Meters):
    """The readings outlast the cluster's retention too."""

    def start(self, world: Any) -> None:
        set_retention(world, self.topic, "-1")
        super().start(world)
        for topic, settings in TOPICS.items():
            create(world, topic, settings)
            note("topic", topic=topic, settings=settings, partitions=PARTITIONS, retention=RETENTION)
            world.spawn(world.writers, produce, topic)
        world.spawn(world.readers, keep_scanning)
        world.spawn(world.readers, keep_deleting)
        for name in ("one", "other"):
            world.spawn(world.readers, be_static_member, name)

    def end(self, world: Any) -> None:
        for topic in TOPICS:
            scan(world, topic)
        # For the members: longer than a session, after which a rebalance goes on without one that is gone.
        world.stop_reading.wait(30)
