#!/usr/bin/env python3
"""Promise (docs/topics.md, "Recreating a topic"): a running consumer skips no record of the new topic.
Steps: under 0.3.0 a consumer without leader epochs reads 10 records, and is paused. The topic is made again, and gets 20 records.
The cluster is upgraded, and the consumer goes on.
Control: the topic is made again after the upgrade.
Cause: 0.3.0 began the new topic at offset 0, and such a consumer's fetch does not say of which topic its position is."""
from lib_clients import *
import lib_log as log

CONSUMER = """import sys, kafka
consumer = kafka.KafkaConsumer(bootstrap_servers=sys.argv[1].split(","), api_version=(2, 0), auto_offset_reset="earliest")
consumer.assign([kafka.TopicPartition("events", 0)])
for record in consumer:
    print(record.value.decode(), flush=True)"""
write = lambda name, count: log.send(log.producer(c), "events", [(b"key", b"%s %d" % (name, n)) for n in range(count)])
recreate = lambda: (log.delete(c, "events"), log.create(c, "events"), write(b"new", 20))
install(former_release("WEIR_030"))
c = Cluster("--machines", "1", "--workers", "0")
log.create(c, "events"), write(b"old", 10)
consumer = Printer([sys.executable, "-c", CONSUMER, c.kafka])
assert until(lambda: "old 9" in consumer.lines(), 30), consumer.last_word()
pause([consumer.process.pid])
time.sleep(1)
CONTROL or recreate()
install(NEW)
c.weir("restart"), c.weir("raise-version")
CONTROL and recreate()
resume([consumer.process.pid])
assert until(lambda: "new 19" in consumer.lines(), 40), consumer.last_word()
count = sum(line.startswith("new") for line in set(consumer.lines()))
verdict(count != 20, f"the consumer has reached the new topic's end, with {count} of its 20 records")
