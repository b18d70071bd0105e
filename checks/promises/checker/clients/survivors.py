"""A producer, a consumer and readers of changes that keep running through restores."""

import itertools
import json
from contextlib import suppress
from decimal import Decimal
from functools import partial
from random import Random
from typing import Any

import psycopg
from confluent_kafka import Consumer, KafkaException, TopicPartition

from ..history import expect, note, now
from . import ledger, plain

EXPIRED = "72000"


def produce(world: Any, chance: Random, topic: str, records: Any) -> None:
    """It starts afresh whenever librdkafka gives up."""

    def on_delivery(start: float, error: Any, message: Any) -> None:
        if not error and message.offset() is not None and message.offset() >= 0:
            place, offset = f"{topic}/{message.partition()}", message.offset()
            note("acknowledged", start=start, place=place, offset=offset, value=message.value().decode())
            world.ends[place] = max(world.ends.get(place, 0), offset + 1)

    source = records(chance)
    while not world.stop_writing.is_set():
        link = plain.producer(world)
        try:
            while not world.stop_writing.wait(0.1):
                for partition, value, _ in itertools.islice(source, 20):
                    link.produce(topic, json.dumps(value), None, partition, on_delivery=partial(on_delivery, now()))
                link.poll(0)
            link.flush(80)
        except (KafkaException, SystemError) as error:
            note("producer-restarted", said=str(error))


def consume(world: Any, chance: Random, topic: str) -> None:
    options = {"group.id": "unused", "enable.auto.commit": False, "auto.offset.reset": "error"}
    consumer = Consumer(plain.settings(world, "reader") | options)
    consumer.assign([TopicPartition(topic, it, 0) for it in range(plain.PARTITIONS)])
    while not world.stop_reading.is_set():
        records = []
        for message in consumer.consume(2000, 0.2):
            if message.error():
                note("consumer-error", said=str(message.error()))
            else:
                records.append([f"{topic}/{message.partition()}", message.offset(), message.value().decode()])
        if records:
            note("consumed", records=records)


def follow_changes(world: Any, chance: Random, node: str) -> None:
    """It keeps only an epoch and a total, and starts again from the tables when it is told to."""
    current = f"({ledger.NEWEST}), coalesce(({ledger.FACTS['charge']}), 0)"
    query = f"SELECT {current}, (SELECT coalesce(sum(posted), 0) FROM bills_changes WHERE epoch > %s)"
    since, total = 0, Decimal(0)
    while not world.stop_reading.wait(chance.uniform(0, 0.5)):
        with suppress(psycopg.Error), ledger.connect(world.cluster, node) as link:
            try:
                epoch, charge, posted = link.execute(query, [since]).fetchone()
                expect("P96", f"the changes from epoch {since} to {epoch} add up", total + posted == charge, True)
            except psycopg.Error as error:
                if error.sqlstate != EXPIRED:
                    raise
                note("changes-refused", since=since)
                epoch, charge = link.execute(f"SELECT {current}").fetchone()
            since, total = epoch, charge


def count_the_topic(world: Any, chance: Random, node: str) -> None:
    facts = plain.Meters.facts
    query = f"SELECT (SELECT count(*) FROM log.readings), ({facts['counted']}) + ({facts['rejected']})"
    while not world.stop_reading.wait(chance.uniform(0, 4)):
        with suppress(psycopg.OperationalError), ledger.connect(world.cluster, node) as link:
            records, readings = link.execute(query).fetchone()
            expect("P107", "the records of `log.readings`, against the tables", records, int(readings))


class Meters(plain.Meters):  # type: ignore[misc]
    produce = staticmethod(produce)

    def start(self, world: Any) -> None:
        super().start(world)
        world.spawn(world.readers, consume, self.topic)
        for node in world.cluster.founders:
            world.spawn(world.readers, follow_changes, node)
            world.spawn(world.readers, count_the_topic, node)

    def note_output(self, world: Any) -> None:
        query = "SELECT log_partition, first_offset, next_offset FROM log_gaps WHERE topic = %s"
        with plain.connect(world) as link:
            note("gaps", gaps=[[f"{self.topic}/{it}", *gap] for it, *gap in link.execute(query, [self.topic])])
