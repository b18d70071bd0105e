"""A topic grows under a short retention while the job cannot notice. The new records are malformed, so each must become one reject."""
import time
from contextlib import suppress

import psycopg

from .. import faults as f
from ..clients.brokers import on_any_broker
from ..clients.ledger import connect
from ..clients.topics import set_retention
from ..history import expect, note, wait_until
from ..kafka import Link, batch
from .changes import any_blow

TOPIC, RECORDS = "prices", 3
INVALID_PARTITIONS = 37


def before_the_load(world, _):
    """Unread input in any held partition stops retention for all, so only an idle log shows that a new one is not held."""
    world.fresh_status(lambda it: (it["epoch"] or 0) >= 3, 60)
    # The job keeps this topic for ever, and then nothing here would depend on the hold.
    set_retention(world, TOPIC, str(1000 * world.scenario.keeps))
    world.kept_for_ever.remove(TOPIC)
    grow_unnoticed(world, 17, "coordinator")


def growth(world):
    for count, role in [(19, "coordinator"), (20, "worker")]:
        grow_unnoticed(world, count, role)
        world.hold(3)

    # Whatever size the log accepts, the job must read.
    for count in (4096, 40_000):
        world.await_whole()
        if grow(world, count):
            fill(world, count - 1)
            with any_blow(world):
                time.sleep(world.random.uniform(1, 7))
            expect_read(world, count - 1)
        world.hold(5)
    expect("P151", "prices expire once an operator has said so, through restarts", wait_until(lambda: first_offset(world, 16), 120, 1), True)


def first_offset(world, partition):
    return on_any_broker(world, world.random, "reader", lambda link: link.offsets({TOPIC: partition + 1}, -2).get(f"{TOPIC}/{partition}"))


def grow_unnoticed(world, count, paused_role):
    world.await_whole()
    with f.paused(world, world.cluster.machines, paused_role):
        grow(world, count)
        fill(world, count - 1)
        time.sleep(2 * world.scenario.keeps)
        expect("P31", "the start of a new partition that the job has not read", first_offset(world, count - 1), 0)
        # Only now, since a blow that restarts a machine ends its pause.
        with any_blow(world):
            time.sleep(world.random.uniform(1, 7))
    expect_read(world, count - 1)


def grow(world, count):
    """Returns whether the topic has that many partitions. A retry of a growth that worked is refused too."""
    on_any_broker(world, world.random, "admin", lambda link: link.grow(TOPIC, count) in (0, INVALID_PARTITIONS) or None)
    has_grown = wait_until(lambda: on_any_broker(world, world.random, "reader", lambda link: len(link.leaders(TOPIC))) == count, 5)
    note("growth", partitions=count, accepted=has_grown)
    expect("P33", f"a growth to {count} partitions is accepted", has_grown, True, *[False] * (count > 4096))
    return has_grown


def fill(world, partition):
    records = batch(["?"] * RECORDS, on_any_broker(world, world.random, "producer", Link.new_producer), 0)
    if not on_any_broker(world, world.random, "producer", lambda link: link.produce(TOPIC, partition, records)[0] == 0 or None):
        raise RuntimeError(f"partition {partition} took no record")


def rejects(world, partition):
    with suppress(psycopg.Error), connect(world.cluster, world.random.choice(world.cluster.machines)) as link:
        query = "SELECT log_offset FROM rejects WHERE topic = %s AND log_partition = %s ORDER BY 1"
        return [offset for offset, in link.execute(query, [TOPIC, partition])]


def end_offset(world, partition):
    return on_any_broker(world, world.random, "reader", lambda link: link.offsets({TOPIC: partition + 1}).get(f"{TOPIC}/{partition}"))


def expect_read(world, partition):
    """The workload may write there too. This early in a run, it sends only prices that must be rejected."""
    def is_read():
        seen.update(rejects=rejects(world, partition), end=end_offset(world, partition))
        return seen["rejects"] == list(range(max(RECORDS, seen["end"] or 0)))

    seen = {}
    expect("P33", f"each record of the new partition {partition} is rejected once, within 60 s", wait_until(is_read, 60), True)
    note("new-partition", partition=partition, **seen)
