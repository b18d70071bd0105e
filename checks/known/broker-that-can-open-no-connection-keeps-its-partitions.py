#!/usr/bin/env python3
"""Promise (docs/guarantees.md, "The faults"): the cluster goes on while one machine has slow or broken links.
Steps: a cluster has no job and no input yet. A machine that leads partitions has its SYNs to the others dropped. A record is sent to each partition.
Control: only the SYNs to the stores' port are dropped.
Cause: a broker gives way only once it knows that others can write (services/log/src/stall.rs), and nothing shows that here."""
from lib_history import *
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

c = Cluster(isolate(), "12345", "--workers", 0, secure=True)
assert wait_for(c.is_whole, 60), c.weir("status")[1]
admin = AdminClient(c.login("admin", "tool"))
admin.create_topics([NewTopic("readings", 4)])["readings"].result(30)
time.sleep(5)
producer = Producer({**c.login("producer", "meters"), "enable.idempotence": True, "request.timeout.ms": 3000, "socket.timeout.ms": 4000,
                     "message.timeout.ms": 43_200_000, "log_level": 0})
metadata = producer.list_topics("readings", 20)
victim = "m" + metadata.brokers[metadata.topics["readings"].partitions[0].leader].host.split(".")[-1]
c.cut([(victim, m) for m in c.machines if m != victim], "tcp dport 7401 " * ("--control" in sys.argv) + "tcp flags & (syn | ack) == syn")
began, waiting = now(), set(range(4))
for number in range(4):
    producer.produce("readings", json.dumps({"meter": number, "at": 1798761600, "milli_wh": 5}), str(number), number,
                     on_delivery=lambda error, record: error or waiting.remove(record.partition()))
producer.flush(45)
status = c.status()
print(f"suspects: {list(status['suspects'])}. The status: {status['health']['sentence']}")
print(f"{'BUG' if waiting else 'gone'}: {now() - began:.0f} s after the fault on {victim}, the partitions without an acknowledgement are {sorted(waiting)}")
leave(int(bool(waiting)))
