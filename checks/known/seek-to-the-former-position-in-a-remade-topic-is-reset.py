#!/usr/bin/env python3
"""Promises: P25, P26 (a consumer is given all records, and "offset out of range" is never out of date).
Steps: a consumer reads 60 records and gives up its partition. The topic is made again with 100, and the consumer asks for offset 60 of that.
It is told that this is out of range, and goes to the end by its default. In the control it asks for 59.
Cause: `Positions::check` takes the fetch for one that goes on from the former topic."""
from lib_log import *

c, at = Cluster("--machines", "1", "--workers", "0"), 59 if CONTROL else 60
tools = admin(c.kafka)


def make(records):
    create(tools, "t")
    producer = Producer({"bootstrap.servers": c.kafka, "enable.idempotence": True, "log_level": 0})
    for number in range(records):
        producer.produce("t", str(number))
    assert producer.flush(60) == 0 and len(read_all(c.kafka, "t")) == records


make(60)
reader = consumer(c.kafka, auto_offset_reset="latest", enable_auto_commit=False)
reader.assign([TopicPartition("t", 0, -2)])
assert len(reader.consume(60, 20)) == 60
reader.poll(2)
reader.unassign()
time.sleep(1)
tools.delete_topics(["t"])["t"].result(60)
make(100)
reader.assign([TopicPartition("t", 0, at)])
got = len(reader.consume(100 - at, 6))
reader.close()
verdict(got != 100 - at, f"got {got} of {100 - at}")
