#!/usr/bin/env python3
"""Promise: topics.md: a member of a group on a topic that is made again "joins again, and starts by auto.offset.reset" (V227).
Steps: an aiokafka member has read 50 records, and is paused beyond its session. The topic is made again with 80. Another member joins, reads 10, commits and leaves.
The first wakes, and commits 50 under no member's id. The group skips 40 records for good. No broker fails.
Cause: log/src/group/mod.rs clears `departed` when partitions are shared out, as does `found_unless_it_has_members` at a join, though the departed member has not been told.
Control: no other member comes. AIOKAFKA_PYTHON is a Python with aiokafka."""
from lib_log import *
from confluent_kafka import Consumer
MEMBER = """import asyncio, sys
from aiokafka import AIOKafkaConsumer
async def main():
    reader = AIOKafkaConsumer("orders", bootstrap_servers=sys.argv[1], group_id="g", auto_offset_reset="earliest")
    await reader.start()
    async for record in reader:
        print(record.offset, flush=True)
asyncio.run(main())"""
servers = log_cluster().kafka
client = admin(servers)


def make(count):
    create(client, "orders")
    producer, errors = Producer({"bootstrap.servers": servers, "log_level": 0, "enable.idempotence": True}), []
    for n in range(count):
        producer.produce("orders", str(n), partition=0, on_delivery=lambda e, _: e and errors.append(e))
    assert producer.flush(60) == 0 and not errors, errors


make(50)
python = os.environ.get("AIOKAFKA_PYTHON", os.path.expanduser("~/.cache/weir-clients/venv/bin/python"))
member = subprocess.Popen([python, "-c", MEMBER, servers], stdout=open(f"{TMP}/got", "w"), stderr=subprocess.DEVNULL)
atexit.register(member.kill)
got = lambda: list(map(int, open(f"{TMP}/got").read().split()))
time.sleep(12)
assert len(got()) == 50
pause([member.pid])
end, others = time.time() + 45, []
client.delete_topics(["orders"])["orders"].result(30)
make(80)
if not CONTROL:
    other = Consumer({"bootstrap.servers": servers, "group.id": "g", "auto.offset.reset": "earliest", "enable.auto.commit": False,
                      "partition.assignment.strategy": "roundrobin", "log_level": 0})
    other.subscribe(["orders"])
    while len(others) < 10 and time.time() < end:
        if (record := other.poll(0.5)) is not None and not record.error():
            others.append(record.offset())
            other.commit(record, asynchronous=False)
    other.close()
    assert others == list(range(10)), others
time.sleep(max(0, end - time.time())), resume([member.pid]), time.sleep(15)
new = got()[50:]
assert new, "the member has read nothing more"
missing = set(range(80)) - set(new) - set(others)
verdict(bool(missing), f"the group missed {len(missing)} of the new topic's 80 records; the member went on at {new[0]}")
