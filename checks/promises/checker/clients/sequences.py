"""Many idempotent producers that are mostly idle, so that a broker must fetch their sequence numbers from the stores.

They write to `resent`. They also repeat batches of any age, and reuse old numbers for other records.
"""

from contextlib import suppress
from dataclasses import dataclass, field
from random import Random
from typing import Any

from ..history import expect, note, now
from ..kafka import Link, batch
from .brokers import DUPLICATE_SEQUENCE, on_any_broker

STORED = (0, DUPLICATE_SEQUENCE)
# No leader, not the leader, timed out, and too few replicas.
RETRIABLE = (5, 6, 7, 19)
OUT_OF_ORDER_SEQUENCE = 45
# A broker keeps a producer in memory for a minute.
LONG_IDLE_SECONDS = 70


@dataclass
class Producer:
    id: int
    partition: int
    # The first sequence number and the values of each batch that was acknowledged.
    stored: list[tuple[int, list[str]]] = field(default_factory=list)
    last_used: float = field(default_factory=now)


def offer(world: Any, chance: Random, producer: Producer, sequence: int, values: list[str]) -> tuple[float, Any, Any]:
    """One try. Returns when it began, the error code, and the offset."""
    leader = on_any_broker(world, chance, "producer", lambda link: link.leaders("resent").get(producer.partition))
    start = now()
    with suppress(OSError), Link(world.cluster, leader or "m1", "producer") as link:
        return start, *link.produce("resent", producer.partition, batch(values, producer.id, sequence))
    return start, None, None


def send(world: Any, chance: Random, producer: Producer, sequence: int, values: list[str]) -> int | None:
    start, code, offset = offer(world, chance, producer, sequence, values)
    note(
        "send",
        producer=f"idle{producer.id}",
        number=sequence,
        place=f"resent/{producer.partition}",
        start=start,
        code=code,
        records=[f"k|1|{it}" for it in values],
        idempotent=True,
        fate="acked" if code in STORED else "unknown",
        offset=offset if code == 0 else None,
    )
    return None if code is None or code in RETRIABLE else int(code)


def send_next(world: Any, chance: Random, producer: Producer) -> None:
    sequence = sum(len(values) for _, values in producer.stored)
    values = [f"i{producer.id}-{sequence + it}" for it in range(chance.randint(1, 4))]
    while (code := send(world, chance, producer, sequence, values)) is None:
        if world.stop_writing.wait(0.1):
            return
    if producer.stored and now() - producer.last_used > LONG_IDLE_SECONDS:
        expect("P32", "the next batch of a producer that was long idle", code, *STORED)
    if code in STORED:
        producer.stored.append((sequence, values))


def reuse_a_number(world: Any, chance: Random, producer: Producer) -> None:
    sequence, values = chance.choice(producer.stored)
    others = chance.choice([[*values[:-1], "other"], ["other", *values[1:]], [*values, "other"]])
    if (code := offer(world, chance, producer, sequence, others)[1]) is not None:
        what = f"other records under the number {sequence} of producer {producer.id}"
        expect("P92", what, code, OUT_OF_ORDER_SEQUENCE, *RETRIABLE)


def produce(world: Any, chance: Random) -> None:
    producers: list[Producer] = []
    while not world.stop_writing.wait(0.15):
        if not producers or chance.random() < 0.2:
            if (new := on_any_broker(world, chance, "producer", Link.new_producer)) is None:
                continue
            producers.append(Producer(new, chance.randrange(4)))
        # The first two get long histories.
        producer = chance.choice(chance.choice([producers[:2], producers[-1:], producers, producers]))
        if not producer.stored or chance.random() < 0.5:
            send_next(world, chance, producer)
        elif chance.random() < 0.6:
            send(world, chance, producer, *chance.choice(producer.stored))
        else:
            reuse_a_number(world, chance, producer)
        producer.last_used = now()


def start(world: Any) -> None:
    world.spawn(world.writers, produce)
