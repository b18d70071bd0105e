#!/usr/bin/env python3
"""Promise: P114 (a topic that is made again has none of its former offsets) and P28. docs/topics.md: "If you create it again, restart its consumers."
Steps: no fault. A librdkafka consumer with its default commits has read 60 records. The topic is deleted, made again and given 100. The consumer is
restarted as the manual says, with no further poll. Its close() commits 60 into the new topic, and its successor gets 40 of 100.
The control closes it before the deletion.
Cause: L5's fix (`check_topics_of`) only closes the connection, and the member repeats the commit on a new one. journal/bugs/L5 leaves that to the
manual's advice, but following the advice is what sends the commit. The broker knows that the member was welcomed before the deletion."""
from lib_log import *

c = log_cluster()
tools = admin(c.kafka)


def make(count):
    create(tools, "orders")
    sender = Sender(c)
    for n in range(count):
        sender.send("orders", n, n)
    sender.flush()


def read_to(last):
    reader, got, end = consumer(c.kafka), [], time.time() + 40
    reader.subscribe(["orders"])
    while last not in got:
        assert time.time() < end
        record = reader.poll(1)
        if record is not None and not record.error():
            got.append(int(record.value()))
    return reader, got


make(60)
reader, _ = read_to(59)
if CONTROL:
    reader.close()
tools.delete_topics(["orders"])["orders"].result(30)
make(100)
if not CONTROL:
    reader.close()
reader, got = read_to(99)
reader.close()
verdict(len(got) < 100, f"the restarted consumer got {len(got)} of 100")
