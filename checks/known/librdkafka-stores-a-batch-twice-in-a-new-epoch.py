#!/usr/bin/env python3
"""Promise: P24 (an idempotent producer's retries add nothing).
Steps: librdkafka, idempotent and otherwise at its defaults, sends a record to one broker, which stores it. The answer is lost. Meanwhile
another broker refuses a record that is too large. Then the first connection is reset, and the first record is stored again.
The control has only the lost answer and the reset.
With --new no answer is lost, and the application sends an equal record after the refusal. Both must be kept, yet the log gets the same batches.
Cause: after a final error or a timeout, librdkafka begins a new epoch, and numbers afresh what it has in doubt in all partitions."""
from lib_history import *
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic

CONTROL, NEW = "--control" in sys.argv, "--new" in sys.argv
c = Cluster(isolate(), "123", "--workers", 0)
assert wait_for(c.is_whole, 90), "the cluster did not start"
tools, told, stamp = admin(c), [], int(time.time() * 1000)
tools.create_topics([NewTopic("orders", 2, config={"max.message.bytes": "2000"})])["orders"].result(60)
layout = tools.list_topics("orders", 30)
leader = next(m for m in c.machines if address(m) == layout.brokers[layout.topics["orders"].partitions[0].leader].host)
producer = Producer({"bootstrap.servers": c.kafka, "enable.idempotence": True, "log_level": 0})


def produce(value, partition):
    producer.produce("orders", value, partition=partition, timestamp=stamp, on_delivery=lambda error, _: error or told.append(value))
    producer.flush(1)


produce("first", 0), produce("first", 1)
assert producer.flush(30) == 0
if NEW:
    produce("order", 0)
    assert producer.flush(30) == 0
    produce("x" * 3000, 1), producer.flush(30), produce("order", 0)
else:
    mend = c.cut([(leader, CLIENTS)], "tcp flags & rst == 0")
    produce("order", 0)
    CONTROL or produce("x" * 3000, 1)
    stop = c.cut([(CLIENTS, leader)], "meta l4proto tcp", "reject with tcp reset")
    time.sleep(6), stop(), mend()
assert producer.flush(60) == 0
stored = read_all(c.kafka, "orders").count("order")
assert "order" in told, "the record was not acknowledged"
verdict(stored != told.count("order"), f"{told.count('order')} acknowledged, and {stored} in the log")
