#!/usr/bin/env python3
"""Promise (docs/guarantees.md, "The faults"): the cluster goes on while one machine has slow or broken links.
Steps: three brokers lead. Packets from the first to port 9092 of one other are dropped. librdkafka writes to every partition in seconds.
kafkajs, without a zone and with `allowAutoTopicCreation: false`, does not in 45 s. It needs Node, and kafkajs where checks/clients/install puts it.
Control: the packets between the two other machines are dropped.
Cause: services/log/src/api/topics.rs shows such a client the first broker as its one leader, whether or not that can relay."""
from lib_history import *
import threading
from confluent_kafka import Producer

PARTITIONS, HOME = 6, os.environ.get("CLIENTS", os.path.expanduser("~/.cache/weir-clients"))
SCRIPT = """
const { Kafka, logLevel, Partitioners } = require('kafkajs')
const [brokers, clientId, count] = process.argv.slice(1), retry = { retries: Number.MAX_SAFE_INTEGER, maxRetryTime: 1000 }
const producer = new Kafka({ brokers: brokers.split(','), clientId, logLevel: logLevel.NOTHING, requestTimeout: 3000, retry })
  .producer({ idempotent: true, allowAutoTopicCreation: false, retry, createPartitioner: Partitioners.DefaultPartitioner })
const messages = Array.from({ length: count }, (_, partition) => ({ partition, value: `{"meter":${partition},"at":1767225610,"milli_wh":1}` }))
producer.connect().then(() => producer.send({ topic: 'readings', messages })).then(() => process.exit(0))
"""
cluster = Cluster(isolate(), "123", "--workers", 3, "--interval", "1s", "--partitions", PARTITIONS)
assert wait_for(cluster.epoch, 60)
cluster.must("set", "busy_broker_mib", 0)
plain = Producer({"bootstrap.servers": cluster.kafka, "enable.idempotence": True, "log_level": 0})


def write():
    """Only brokers that have something to do spread their partitions."""
    for n in itertools.count():
        plain.produce("readings", json.dumps({"meter": 100 + n, "at": 1767225600, "milli_wh": 1}), partition=n % PARTITIONS)
        plain.poll(0), time.sleep(0.05)


threading.Thread(target=write, daemon=True).start()
assert wait_for(lambda: len({it.leader for it in plain.list_topics("readings", 5).topics["readings"].partitions.values()}) == 3, 60, 1)
time.sleep(5)
listing = plain.list_topics("readings", 5)
first = next(it for it in cluster.machines if address(it) == listing.brokers[listing.controller_id].host)
second, third = (it for it in cluster.machines if it != first)
client = f"meters,weir_zone={cluster.zones[first]}"


def kafkajs(patience):
    """The seconds until its call has succeeded."""
    began, environment = now(), {**os.environ, "NODE_PATH": f"{HOME}/node/node_modules"}
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(["node", "-e", SCRIPT, cluster.kafka, "meters", str(PARTITIONS)], env=environment, timeout=patience, check=True)
        return now() - began


assert kafkajs(30) is not None
cluster.cut([(third if "--control" in sys.argv else first, second)], "tcp dport 9092")
began, errors = now(), []
zoned = Producer({"bootstrap.servers": cluster.kafka, "client.id": client, "enable.idempotence": True, "request.timeout.ms": 3000, "socket.timeout.ms": 4000, "log_level": 0})
for partition in range(PARTITIONS):
    zoned.produce("readings", json.dumps({"meter": partition, "at": 1767225620, "milli_wh": 1}), partition=partition, on_delivery=lambda error, _: error and errors.append(error))
assert zoned.flush(60) == 0 and not errors, errors
others = now() - began
took = kafkajs(45)
print("suspects:", cluster.status()["suspects"])
is_bug = took is None
print("BUG:" if is_bug else "gone:", f"librdkafka had all its acknowledgements after {others:.0f} s, and kafkajs", "not in 45 s" if took is None else f"after {took:.0f} s")
leave(int(is_bug))
