"""The input comes from three real brokers of Apache Kafka, partly in transactions."""
import time
from contextlib import contextmanager, suppress

from confluent_kafka import KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

from .. import faults as f, servers
from ..clients.plain import PARTITIONS, look_once, send_now
from ..cluster import KAFKA
from ..history import expect, wait_until
from ..network import address
from . import outside

PLACES = ["m21", "m22", "m23"]
ADDRESSES = [f"{address(it)}:{KAFKA}" for it in PLACES]
CONNECTIONS = f"[kafka]\nbrokers = {ADDRESSES}\ngroup = 'billing'\n"


def administer(brokers, ask):
    def is_done():
        with suppress(KafkaException):
            return [it.result() for it in ask(admin).values()]

    admin = AdminClient({"bootstrap.servers": brokers, "log_level": 0})
    if not wait_until(is_done, 90, 1):
        raise RuntimeError("Kafka did not do as it was told")


def create(brokers, topics=("readings", "contracts", "prices")):
    administer(brokers, lambda admin: admin.create_topics([NewTopic(it, PARTITIONS, brokers.count(":")) for it in topics]))


def prepare(world, _):
    servers.start([servers.Broker(world.cluster, it, PLACES, "A" * 20 + "QQ") for it in PLACES])
    world.brokers = ",".join(ADDRESSES)
    create(world.brokers)


def strike(world):
    brokers, network = list(world.cluster.servers), world.cluster.network
    with f.fault(world, "Kafka backed up", [], "P84", excused=True), outside.killed(brokers):
        for broker in brokers:
            broker.back_up("old")
    outside.goes_on(world, "P84", "after a backup")
    outside.outages(world, "P84", outside.usual_outages(world, "Kafka", brokers))
    # A broker that is cut from the others still thinks that it leads, and Weir still reaches it.
    strikes = [("killed", lambda it: outside.killed([it])), ("paused", lambda it: outside.paused([it])),
               ("cut from its peers", lambda it: network.dropping(f.both_ways([it.place], set(PLACES) - {it.place})))]
    for broker, (what, fault) in zip(world.random.sample(brokers, 3), strikes):
        with f.fault(world, f"one broker of Kafka {what}", [], "P84", excused=True), fault(broker):
            time.sleep(5)
            outside.goes_on(world, "P84", f"while one broker is {what}")
        time.sleep(15)  # It catches up.
    outside.weir_fails(world, "P84", brokers)


@contextmanager
def damaged(world, brokers, promise, what, words):
    """The block damages the log behind Weir's back. It then grows past the job's offsets. In the end the right disks return."""
    with outside.cut(world, brokers):
        time.sleep(5)
        with outside.killed(brokers):
            for broker in brokers:
                broker.back_up("right")
        look_once(world)
        covered = dict(world.covered)
        yield
        for partition in range(PARTITIONS):
            reading = (partition, {"meter": 1 << 40, "at": 0, "milli_wh": 1}, 0)
            send_now(world, "readings", [reading] * (covered[f"readings/{partition}"] + 100))
    outside.says(world, promise, what, words)
    time.sleep(10)
    look_once(world)
    expect(promise, f"the job's offsets after {what}", world.covered, covered)
    with outside.killed(brokers):
        for broker in brokers:
            broker.put_back("right")
    outside.commits_again(world, promise, f"once {what} is undone")


def afterwards(world):
    brokers = list(world.cluster.servers)
    servers.start([stranger := servers.Broker(world.cluster, "m24", ["m24"], "B" * 20 + "QQ")])
    create(elsewhere := f"{address(stranger.place)}:{KAFKA}")
    outside.is_refused(world, "another Kafka with topics of the same names", "kafka.brokers", elsewhere)
    stranger.kill()
    with damaged(world, brokers, "P84", "a restore from a backup", "has lost records|been restored"), outside.killed(brokers):
        for broker in brokers:
            broker.put_back("old")
    with damaged(world, brokers, "P84", "a topic's replacement", "deleted"):
        administer(world.brokers, lambda admin: admin.delete_topics(["readings"]))
        create(world.brokers, ["readings"])
    with damaged(world, brokers, "P9", "the expiry of unread records", "does not hold offset"):
        ends = send_now(world, "readings", [(it, {}, 0) for it in range(PARTITIONS)] * 5)
        administer(world.brokers, lambda admin: admin.delete_records(
            [TopicPartition("readings", it, ends[f"readings/{it}"]) for it in range(PARTITIONS)]))
