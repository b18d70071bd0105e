"""A producer stores whatever a broker will take, and borrows another user's producer id."""
import time
from contextlib import suppress

import psycopg

from .. import faults as f
from ..clients import plain
from ..clients.brokers import on_any_broker
from ..history import expect, wait_until
from ..kafka import FETCH, Link, array, batch, pack, sealed, text
from . import outside

CODECS = ("none", "gzip", "snappy", "lz4", "zstd")
CHECKED, RECORDS = 21, 61  # Where the part under the checksum begins in a batch, and where the records do.


def first_batch(link, topic):
    reply = link.call(FETCH, 4, pack("iiiib", -1, 0, 0, 1 << 20, 0) + array([text(topic) + array([pack("iqi", 0, 0, 1 << 20)])]))
    reply.take("i"), next(reply.partitions()), reply.take("hqqii")
    return reply.take(f"{reply.take('8xi')}s")[CHECKED - 12:]


def sample(world, codec):
    """What is under the checksum in one of librdkafka's batches. No value is a price, whatever happens to a few bytes."""
    on_any_broker(world, world.random, "admin", lambda link: link.create(codec, 1) in (0, 36) or None)
    link = plain.producer(world, **{"enable.idempotence": False, "compression.type": codec, "linger.ms": 1000})
    for number in range(12):
        link.produce(codec, f"not a price {number} " * 5, "key", 0, headers={"name": "value"})
    link.flush(30)
    with leader(world, codec, "reader") as link:
        return first_batch(link, codec)


def leader(world, topic, user):
    return Link(world.cluster, on_any_broker(world, world.random, user, lambda link: link.leaders(topic).get(0)), user, seconds=20)


def mutated(chance, checked):
    """The producer's id, epoch and sequence stay as they are."""
    wrong = bytearray(checked)
    for _ in range(chance.choice([1, 1, 2, 3])):
        at = chance.choice([chance.randrange(22), chance.randrange(36, 60), *[chance.randrange(RECORDS - CHECKED, len(wrong))] * 3])
        wrong[at] = chance.choice([0, 1, 127, 128, 255, wrong[at] ^ 1 << chance.randrange(8)])
    return sealed(bytes(chance.choice([wrong] * 8 + [wrong[:-chance.randint(1, 8)], wrong + bytes(chance.randint(1, 8))])))


def rejected_prices(world):
    with suppress(psycopg.Error), plain.connect(world) as link:
        return link.execute("SELECT count(*) FROM rejects WHERE topic = 'prices'").fetchone()[0]


def poison(world):
    with f.fault(world, "odd batches", [], "P83"):
        for checked in [sample(world, it) for it in CODECS]:
            for _ in range(6):
                with suppress(OSError), leader(world, "prices", "producer") as link:
                    for _ in range(100):
                        link.produce("prices", 0, mutated(world.random, checked))
        with leader(world, "prices", "reader") as link:
            end = link.offsets({"prices": 1})["prices/0"]
        if end < 1000:
            raise RuntimeError("hardly any odd batch was stored")
        given = plain.read_input(world, "prices").get("prices/0", {"records": []})["records"]
        expect("P83", f"librdkafka gets each of {end} offsets", [offset for offset, _ in given] == list(range(end)), True)
        wait_until(lambda: rejected_prices(world) == end - 1, 60)
        expect("P83", "the job rejects every odd record once", rejected_prices(world), end - 1)
        outside.goes_on(world, "P83", "after odd batches")

    with leader(world, "none", "producer") as owner, leader(world, "none", "admin") as thief:
        producer = owner.new_producer()
        for sequence, (borrowed, epoch) in enumerate([(0, 0), (1, 0), (0, 5)]):
            thief.produce("none", 0, batch(["stolen"], producer, borrowed, epoch=epoch))
            end = thief.offsets({"none": 1})["none/0"]
            expect("P83", "a batch whose producer id another user has used", owner.produce("none", 0, batch(["own"], producer, sequence)), [0, end])


def lift_the_hold(world):
    """An administrator lets records expire that the job has not read."""
    def has_expired():
        plain.send_now(world, "readings", [(0, {}, 0)])
        with leader(world, "readings", "reader") as link:
            return link.offsets({"readings": 1}, -2)["readings/0"] > covered["readings/0"]

    machines, covered = world.cluster.machines, dict(world.covered)
    world.cluster.must("set", "retention", "5s", "--delete")
    with f.paused(world, machines, "coordinator"), f.paused(world, machines, "worker"):
        time.sleep(10)  # The workers' last fetches are answered, with nothing.
        on_any_broker(world, world.random, "admin", lambda link: link.delete_group("hold:job") == 0 or None)
        if not wait_until(has_expired, 90, 2):
            raise RuntimeError("nothing expired")
    outside.says(world, "P9", "the expiry of unread records", "does not hold offset")
    time.sleep(10)
    plain.look_once(world)
    expect("P9", "the job's offsets after the expiry of unread records", world.covered, covered)
