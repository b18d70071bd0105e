#!/usr/bin/env python3
"""Promise: N7, and docs/log.md "Delayed requests": only what another connection did "since this one opened" gets a request refused.
Steps: no fault. A new kafka-python admin client sets `retention.ms`, gets its answer and is closed. Only then is the next one made, with another
client id. Some of them fail with "socket disconnected". In 0.2.0 none does. The control sets the same value each time.
Cause: door.rs dates a connection with `broker.meta.known_index()`, which lags at every broker but the one that made the change. So a connection
that opens just after a confirmed change counts as older than it, for as long as it lives."""
from lib_log import *
import kafka.admin as ka, kafka.errors, logging

logging.disable()
c, refused = log_cluster(), 0
create(admin(c.kafka), "orders")
time.sleep(1)
for n in range(200):
    tool = ka.KafkaAdminClient(bootstrap_servers=c.kafka.split(","), client_id=f"tool{n}")
    try:
        tool.alter_configs([ka.ConfigResource("topic", "orders", {"retention.ms": str(3_600_000 * (1 if CONTROL else n + 1))})])
    except kafka.errors.KafkaConnectionError:
        refused += 1
    tool.close()
verdict(refused > 0, f"{refused} of 200 new clients were refused")
