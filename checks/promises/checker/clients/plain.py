"""Small loads whose right output the judge works out itself. They serve where the auditor cannot: it knows neither transactions nor other jobs."""
import itertools
import json
import time
from contextlib import suppress

import psycopg
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

from ..history import note, now, wait_until
from . import ledger, librdkafka

PARTITIONS = 4


def settings(world, user):
    return librdkafka.settings(world.cluster, user) | ({"bootstrap.servers": world.brokers} if world.brokers else {})


def producer(world, **more):
    return Producer(settings(world, "producer") | {"enable.idempotence": True, "request.timeout.ms": 3000, "linger.ms": 50} | more)


def send(link, topic, records, ends):
    """Each record is a partition, a value, and a timestamp or 0. `ends` gets the offset after the last that is acknowledged."""
    def on_delivery(error, message):
        if not error and message.offset() is not None and message.offset() >= 0:
            place = f"{topic}/{message.partition()}"
            ends[place] = max(ends.get(place, 0), message.offset() + 1)

    for partition, value, timestamp in records:
        link.produce(topic, json.dumps(value), None, partition, on_delivery=on_delivery, timestamp=timestamp)
    link.poll(0)


def send_now(world, topic, records):
    send(link := producer(world), topic, records, ends := {})
    if link.flush(120) or not ends:
        raise RuntimeError(f"{topic} took no records")
    return ends


def produce(world, chance, topic, records):
    link, source = producer(world), records(chance)
    while not world.stop_writing.wait(0.1):
        send(link, topic, itertools.islice(source, 20), world.ends)
    link.flush(80)


def transact(world, chance, topic, records, name):
    """Commits most transactions, aborts a third, and leaves some open for its successor or a timeout to abort."""
    source = records(chance)
    while not world.stop_writing.is_set():
        link, fate = producer(world, **{"transactional.id": name, "transaction.timeout.ms": 8000}), None
        with suppress(KafkaException, SystemError):
            link.init_transactions(20)
            while fate != "left open" and not world.stop_writing.is_set():
                link.begin_transaction()
                for _ in range(chance.randint(1, 4)):
                    send(link, topic, itertools.islice(source, 20), ends := {})
                    link.flush(10)
                    time.sleep(chance.choice([0.05] * 9 + [1.5]))
                fate = chance.choices(["committed", "aborted", "left open"], [20, 10, 1])[0]
                if fate == "left open":
                    time.sleep(chance.choice([0, 12]))
                else:
                    link.commit_transaction(20) if fate == "committed" else link.abort_transaction(20)
                note("transaction", producer=name, fate=fate, ends=ends)


def read_input(world, topic, with_keys=False):
    """Records every committed record, as another client's consumer gets it."""
    consumer = Consumer(settings(world, "reader") | {"group.id": "unused", "enable.partition.eof": True, "check.crcs": True,
                                                     "enable.auto.commit": False, "isolation.level": "read_committed"})
    consumer.assign([TopicPartition(topic, it, -2) for it in range(PARTITIONS)])
    found, ends, deadline = {it: [] for it in range(PARTITIONS)}, {}, now() + 60
    while len(ends) < PARTITIONS and now() < deadline:
        for message in consumer.consume(10_000, 0.5):
            if not message.error():
                parts = [message.key()] * with_keys + [message.value()]
                found[message.partition()].append([message.offset(), *((it or b"").decode(errors="replace") for it in parts)])
            elif message.error().code() == KafkaError._PARTITION_EOF:
                ends[message.partition()] = message.offset()
    consumer.close()
    return {f"{topic}/{it}": {"end": end, "records": found[it]} for it, end in ends.items()}


def look(world, chance, node, link):
    """One statement gives an epoch's offsets and totals. Some come late in a transaction."""
    load, start, more = world.scenario.load, now(), {}
    facts = {name: ledger.FACTS[name] for name in ("epoch", "offsets_epoch", "committed_at")} | load.facts
    if node not in world.cluster.founders:
        link.execute("SET statement_timeout = '10s'")  # PostgreSQL's readers wait for `VACUUM FULL`. P20 is about Weir's own nodes.
    if chance.random() < 0.1:
        link.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        more["first"] = link.execute(ledger.NEWEST).fetchone()[0] or 0
        time.sleep(chance.uniform(0, 3))
    rows = link.execute(f"SELECT log_partition, next_offset, {', '.join(f'({it})' for it in facts.values())} FROM epoch_offsets "
                        f"WHERE topic = '{load.topic}' AND epoch = ({facts['offsets_epoch']})").fetchall()
    if rows:
        offsets, epoch = {f"{load.topic}/{row[0]}": row[1] for row in rows}, rows[0][2]
        ledger.record("transaction" if more else "statement", node, start, ledger.as_facts(facts, rows[0][2:]), offsets=offsets, **more)
        if epoch > max(world.epochs[-1:], default=0):
            world.epochs.append(epoch)
            note("offsets", epoch=epoch, offsets=offsets)
            world.covered.update(offsets)
    if more:
        link.execute("COMMIT")


def connect(world):
    return ledger.connect(world.cluster, world.random.choice(world.databases))


def look_once(world):
    """Returns the newest epoch so far."""
    node = world.random.choice(world.databases)
    with suppress(psycopg.Error), ledger.connect(world.cluster, node) as link:
        look(world, world.random, node, link)
    return world.epochs[-1]


class Meters:
    """For the billing job. A tenth of the meters have no contract, and a tenth of the readings repeat an old one."""
    topic, first, count = "readings", 1_700_000_100, 900
    produce = staticmethod(produce)
    facts = {"counted": "SELECT coalesce((SELECT sum(readings) FROM bills), 0) + coalesce((SELECT sum(readings) FROM held), 0)",
             "energy": "SELECT coalesce((SELECT sum(milli_wh) FROM bills), 0) + coalesce((SELECT sum(milli_wh) FROM held), 0)",
             "posted": "SELECT sum(posted) FROM bills_changes",
             **{name: ledger.FACTS[name] for name in ("rejected", "all_rejects", "charge")}}

    def readings(self, chance, share=0):
        meters = range(share * self.count, (share + 1) * self.count)
        for turn in itertools.count():
            for meter in meters:
                at = self.first + 450 * (chance.randint(0, turn) if chance.random() < 0.1 else turn)
                yield meter % PARTITIONS, {"meter": meter, "at": at, "milli_wh": chance.randrange(1, 1_000_000)}, 0

    def start(self, world):
        period = {"tariff": 1, "from": self.first, "until": self.first + 9_000_000}
        send_now(world, "prices", [(0, period | {"price": 245_000}, 0)])
        send_now(world, "contracts", [(it % PARTITIONS, period | {"meter": it, "account": it % 97}, 0) for it in range(3 * self.count) if it % 10])
        world.spawn(world.writers, self.produce, self.topic, self.readings)
        for share in (1, 2) * bool(world.brokers):
            world.spawn(world.writers, transact, self.topic, lambda chance, share=share: self.readings(chance, share), f"t{share}")

    def end(self, world):
        pass

    def note_output(self, world):
        pass


class Auctions:
    """For a query of jobs/nexmark. Its time runs four times as fast as a clock, and no two events have the same."""
    topic, first = "nexmark", 1_700_000_000_000

    def __init__(self, query):
        self.query, self.latest = query, self.first
        self.facts = {"rows": f"SELECT count(*) FROM {query}", "refused": "SELECT count(*) FROM rejected"}

    def events(self, chance):
        for number in itertools.count():
            self.latest, newest = self.first + 20 * number, number // 10
            sort, shift = chance.choices([("punctual", 0), ("punctual", -999), ("punctual", -2998), ("straggler", -5997),
                                          ("straggler", -40_996), ("future", 7_200_005)], [300, 300, 300, 20, 20, 3])[0]
            event = {"kind": "bid", "auction": newest - chance.randint(-1, 30), "price": chance.randrange(1, 100_000),
                     "bidder": chance.choice([1, chance.randrange(400)])}
            if number % 10 < 2:
                sort, shift = "punctual", 0
                event = [{"kind": "person", "id": newest, "name": f"p{newest}", "city": "c", "state": "or"},
                         {"kind": "auction", "id": newest, "seller": newest - chance.randint(-3, 40), "category": 10 + newest % 5,
                          "expires": self.latest + chance.randrange(1000, 30_000)}][number % 10]
            if number % 3000 == 5:  # One record from a wrong clock, which its timestamp vouches for.
                sort, shift, event = "leap", 86_400_006, {"kind": "tick"}
            at = self.latest + shift
            yield chance.randrange(PARTITIONS), event | {"date_time": at, "sort": sort}, self.latest if sort == "future" else at

    def start(self, world):
        world.spawn(world.writers, produce, self.topic, self.events)

    def end(self, world):
        """Closes the last windows. Their rows may take further epochs."""
        ticks = [(it, {"kind": "tick", "date_time": self.latest + 600_000 + it, "sort": "punctual"}, self.latest) for it in range(PARTITIONS)]
        world.ends.update(send_now(world, self.topic, ticks))

    def note_output(self, world):
        with connect(world) as link:
            note("output", query=self.query, rows=link.execute(f"SELECT * FROM {self.query}").fetchall(),
                 rejected=link.execute("SELECT reason, date_time FROM rejected").fetchall())


def start(world):
    for node in itertools.islice(itertools.cycle(world.databases), 5):
        world.spawn(world.readers, ledger.keep_reading, node, look, 1)
    if not wait_until(lambda: world.epochs, 120):
        raise RuntimeError("the job committed no epoch")
    world.scenario.load.start(world)
