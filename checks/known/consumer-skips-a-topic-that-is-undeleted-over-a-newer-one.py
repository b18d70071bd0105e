#!/usr/bin/env python3
"""Promise (docs/mistakes.md): a deleted topic comes back with its records and its groups' offsets.
Steps: a group is at 5 of a topic's 10 records. The topic is deleted and made again, and a consumer of the group reads the new one.
That is deleted too, and the first is brought back. The consumer never gets the 5 records, and goes on with later ones.
Control: the consumer is stopped before the topic comes back, and started again.
Cause: its position lies above the records that came back. See journal/limits-of-the-log-that-stand.md."""
from lib_operator import *
import lib_log as log, re
from confluent_kafka import Consumer, TopicPartition

c, got = Cluster("--machines", "1", "--workers", "0"), []
write = lambda name, count: log.send(log.producer(c), "events", [(b"key", b"%s %d" % (name, n)) for n in range(count)])
poll = lambda last: until(lambda: got.extend(it.value() for it in consumer.consume(100, 0.3) if not it.error()) or last in got, 40, 0)


def start():
    consumer = Consumer({"bootstrap.servers": c.kafka, "group.id": "g", "log_level": 0, "auto.offset.reset": "earliest",
                         "topic.metadata.refresh.interval.ms": 1000})
    consumer.list_topics("events", 10)
    return consumer


log.create(c, "events"), write(b"old", 10)
consumer = start()
consumer.commit(offsets=[TopicPartition("events", 0, 5)], asynchronous=False), consumer.close()
log.delete(c, "events"), log.create(c, "events"), write(b"new", 10)
consumer = start()
consumer.subscribe(["events"])
assert poll(b"new 9")
CONTROL and consumer.close()
log.delete(c, "events")
c.weir("topic", "undelete", "events", "--number", re.findall(r"number (\d+)", c.weir("topic", "deleted").stdout)[0])
if CONTROL:
    consumer = start()
    consumer.subscribe(["events"])
write(b"later", 1)
assert poll(b"later 0"), got
consumer.close()
skipped = [n for n in range(5, 10) if b"old %d" % n not in got]
verdict(skipped, f"the consumer has reached the topic's end, and skipped these of the records that came back: {skipped}")
