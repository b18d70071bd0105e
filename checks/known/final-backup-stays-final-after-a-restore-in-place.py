#!/usr/bin/env python3
"""Promises: backups.md ("A later restore goes on above all that it finds in either") and guarantees.md ("An incarnation is also above every
other that its computers ... have recorded"). R9 remains on real machines.
Steps: a cluster is closed by a final backup, and its disk is then lost. With that place out of reach, its ordinary backup is restored on the
same host with the old cluster.toml, as the runbook says (no bucket, so no --take-over). That jumps, and serves. Later the final backup is
restored there. It does not jump, so offsets go back by 10^15, and a consumer that kept its position misses the new records.
With --copy, the first restore is of a copy of the final backup. The control adds --take-over to the first restore.
Cause (read): `Restore::reserve` supersedes a final backup only if `heir.replaces`, which on real machines only --take-over sets
(crates/operations/cluster/src/machine/restore.rs), though the restore has the original's own deployment and addresses."""
from lib_machines import *
from confluent_kafka import Consumer, TopicPartition

c = Machines("c", [1], "--workers", "1", "--partitions", "1", "--interval", "500ms", "--job", sql_job()).found()
c.send(range(10))
c.weir("backup", "--to", TMP + "/plain")
c.weir("backup", "--to", TMP + "/final", "--final")
shutil.copytree(TMP + "/final", TMP + "/copy")

def restore(place, *more):
    c.stop()
    shutil.rmtree(c.dir + "/m1")
    c.found("restore", "--from", f"{TMP}/{place}", *more)

def read(seconds, last):
    got = []
    until(lambda: got.extend((it.offset(), json.loads(it.value())["n"]) for it in consumer.consume(100, 0.5) if not it.error()) or got[-1][1] == last, seconds)
    return got

restore("copy" if "--copy" in sys.argv else "plain", *["--take-over"] * CONTROL)
c.send(range(10, 20))
consumer = Consumer({"bootstrap.servers": c.kafka, "group.id": "g", "enable.auto.commit": False, "log_level": 0})
consumer.assign([TopicPartition("events", 0, 0)])
assert len(before := read(20, 19)) == 20
consumer.close()
restore("final")
c.send(range(20, 30))
consumer = Consumer({"bootstrap.servers": c.kafka, "group.id": "g", "enable.auto.commit": False, "log_level": 0})
consumer.assign([TopicPartition("events", 0, before[-1][0] + 1)])
after, end = read(10, 29), consumer.get_watermark_offsets(TopicPartition("events", 0))[1]
verdict(len(after) < 10, f"the consumer was at {before[-1][0]}, the log now ends at {end}, and it got {len(after)} of 10 new records")
