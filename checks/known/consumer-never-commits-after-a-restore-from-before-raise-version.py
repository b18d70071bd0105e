#!/usr/bin/env python3
"""Promise (docs/guarantees.md, "Accepting a loss"): a consumer outlives a restore.
Steps: a cluster of 2c403a07 is backed up, upgraded and raised. A topic is brought back over a namesake. A librdkafka consumer that picks
its own partitions reads and commits there. The backup is restored with --take-over. The consumer reads on, and commits nothing, with no error.
Control: the topic is never deleted.
Cause: the restore takes back the leader epoch that the undeletion has raised (services/log/src/api/epochs.rs)."""
from lib_clients import *
import lib_log as log, re
from confluent_kafka import Consumer, TopicPartition

install(former_release())
c, read = Cluster("--machines", "1", "--workers", "0"), []
create(c, "events")
settings = {"bootstrap.servers": c.kafka, "group.id": "g", "log_level": 0, "auto.offset.reset": "earliest", "auto.commit.interval.ms": 500}
write = lambda: max(log.send(log.producer(c), "events", [(b"key", b"value")] * 10)) + 1
poll = lambda is_done, seconds: until(lambda: read.extend(it for it in consumer.consume(100, 0.5) if not it.error()) or is_done(), seconds, 0)


def committed():
    onlooker = Consumer(settings)
    try:
        return onlooker.committed([TopicPartition("events", 0)], 30)[0].offset
    finally:
        onlooker.close()


consumer = Consumer(settings)
consumer.assign([TopicPartition("events", 0)])
write()
assert poll(lambda: committed() == 10, 60)
c.weir("backup", "--to", TMP + "/backup")
install(NEW)
c.weir("restart")
c.weir("raise-version")
if not CONTROL:
    log.delete(c, "events"), log.create(c, "events"), log.delete(c, "events")
    c.weir("topic", "undelete", "events", "--number", re.findall(r"number (\d+)", c.weir("topic", "deleted").stdout)[0])
time.sleep(2)
end = write()
assert poll(lambda: committed() == end, 60)
c.weir("down")
c, done = restore(TMP + "/backup", "--take-over")
assert done.returncode == 0 and c.kafka == settings["bootstrap.servers"], said(done)
write()
end = write()
assert poll(lambda: read[-1].offset() == end - 1, 90)
poll(lambda: committed() == end, 25)
verdict(committed() != end, f"the consumer has read up to {end}, and its group's offset is {committed()}. "
        f"The leader epochs were {[it.leader_epoch() for it in read[::10]]}")
