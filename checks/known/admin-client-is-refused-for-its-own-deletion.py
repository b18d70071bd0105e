#!/usr/bin/env python3
"""Promise: N7, P28 (offsets can be reset) and P113. The manual warns of "another connection", which a user of one client cannot see or choose.
Steps: no fault, one librdkafka admin client, one call at a time. It looks at a topic's ends and its groups' offsets, deletes the topic, makes it again,
and a second later sets the groups' offsets (--trim: deletes records). The calls fail with _TRANSPORT. In 0.2.0 all succeed. The control keeps the topic.
journal/bugs/L1 accepts the cost for --trim, but no note has it for offsets.
Cause: `check_topics_of` (catalog/src/log/groups.rs) and `ChangeTopic` take the client's own deletion, at the controller, for that of another
than its older connections to coordinators and leaders."""
from lib_log import *
from confluent_kafka import ConsumerGroupTopicPartitions as Offsets
from confluent_kafka.admin import OffsetSpec

c = log_cluster()
tools, groups = admin(c.kafka), [f"group{n}" for n in range(6)]
failures = lambda answers: [it.exception(30).args[0].name() for it in answers.values() if it.exception(30)]
create(tools, "orders", 6)
assert not failures(tools.list_offsets({TopicPartition("orders", n): OffsetSpec.latest() for n in range(6)}))
assert not any(failures(tools.list_consumer_group_offsets([Offsets(group)])) for group in groups)
if not CONTROL:
    assert not failures(tools.delete_topics(["orders"]))
    create(tools, "orders", 6)
sender = Sender(c)
for n in range(60):
    sender.send("orders", n, n, partition=n % 6)
sender.flush()
time.sleep(1)
tools.list_topics("orders", 30)
if "--trim" in sys.argv:
    errors = failures(tools.delete_records([TopicPartition("orders", n, 5) for n in range(6)]))
else:
    errors = sum((failures(tools.alter_consumer_group_offsets([Offsets(group, [TopicPartition("orders", 0, 5)])])) for group in groups), [])
verdict(bool(errors), f"{len(errors)} of 6 failed {errors}")
