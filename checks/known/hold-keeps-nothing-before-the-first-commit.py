#!/usr/bin/env python3
"""Promise (docs/log.md, "Retention and holds"): a hold keeps records from expiring until its consumer has read them.
Steps: the retention is 5 s. A consumer of `hold:audit` names its own first offset, reads a record, and pauses. Later records expire.
Control: it commits its first offset at once.
Cause: a fetch names no group. See journal/limits-of-the-log-that-stand.md."""
from lib_operator import *
import lib_log as log
from confluent_kafka import Consumer, TopicPartition

c = Cluster("--machines", "1", "--workers", "0", "--retention", "5s")
log.create(c, "events")
consumer = Consumer({"bootstrap.servers": c.kafka, "group.id": "hold:audit", "enable.auto.commit": False, "log_level": 0})
first, producer = [TopicPartition("events", 0, 0)], log.producer(c)
consumer.assign(first)
CONTROL and consumer.commit(offsets=first, asynchronous=False)
write = lambda: log.send(producer, "events", [(b"key", b"value")])
write()
assert consumer.poll(20).offset() == 0
consumer.pause(first)
earliest = lambda: consumer.get_watermark_offsets(first[0], 20)[0]
until(lambda: write() and earliest() > 1, 35, 1)
verdict(earliest() > 1, f"the consumer has read offset 0, and the partition begins at {earliest()}")
