#!/usr/bin/env python3
"""A firewall keeps one machine of five from the stores' port. Its broker has nothing to write, so it is never quarantined, and a consumer
that it serves never gets the records that are not in its memory. The status says "All is well".

Promise: Weir goes on while one machine has "a firewall on one port" (docs/slow-machines.md), and shows a
zone's clients the true leaders while the zone has no healthy broker (docs/log.md, "Clients in zones").

Steps: five machines in five zones, two workers, secured. 20,000 records are stored and counted. A machine without a worker that leads no
partition then reaches no port 7401. A consumer that names that machine's zone reads the topic. With --control there is no firewall.
(A consumer without a zone waits too, if that machine leads its partition and has nothing to write. That showed in one run of two.)

Cause: a broker looks for its own fault only while a flush is stuck (`watch` in crates/services/log/src/stall.rs). A read that times out
is answered NOT_LEADER_OR_FOLLOWER (`read` in crates/services/log/src/history.rs), upon which the client is sent to the same broker again.
The coordinator sees only the first job's waits, and that job has caught up.
"""
from lib_history import *
from confluent_kafka import Consumer, Producer

RECORDS = 20_000
folder = isolate()
with open(f"{folder}/job.sql", "w") as file:
    file.write("CREATE SOURCE ops (k BIGINT) WITH (topic = 'ops');\nCREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM ops;\n")
c = Cluster(folder, "12345", "--workers", 2, "--interval", "1s", "--partitions", 4, "--job", f"{folder}/job.sql", secure=True)
assert wait_for(lambda: c.epoch() > 2, 60), c.weir("status")[1]
producer = Producer({**c.login("producer", "meters"), "enable.idempotence": True, "log_level": 0})
for number in range(RECORDS):
    producer.produce("ops", json.dumps({"k": number}), str(number), number % 4)
assert producer.flush(60) == 0 and wait_for(lambda: c.sql("SELECT n FROM total") == [(RECORDS,)], 60)
metadata = producer.list_topics("ops", 20)
leaders = {"m" + metadata.brokers[it.leader].host.split(".")[-1] for it in metadata.topics["ops"].partitions.values()}
idle = set(c.machines) - {it["machine"] for it in c.status()["processes"] if it["role"] == "worker"}
victim = max(idle - leaders)
"--control" in sys.argv or c.cut([(victim, m) for m in c.machines], "tcp dport 7401")
consumer = Consumer({**c.login("reader", f"audit,weir_zone={c.zones[victim]}"), "group.id": "audit", "auto.offset.reset": "earliest", "log_level": 0})
consumer.subscribe(["ops"])
began, read = now(), 0
while read < RECORDS and now() - began < 90:
    read += sum(not it.error() for it in consumer.consume(RECORDS, 1))
status = c.status()
print(f"suspects: {list(status['suspects'])}. The status: {status['health']['sentence']}")
print(f"{'BUG' if read < RECORDS else 'gone'}: after {now() - began:.0f} s the consumer has read {read} of {RECORDS} records")
leave(int(read < RECORDS))
