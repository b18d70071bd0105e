#!/usr/bin/env python3
"""Promise: a changed view that reads groups which the job already has gets its past from their state.
Steps: a view reads a plain view's groups under a condition. Records expire. An upgrade takes a column from it, and is refused.
Control: the plain view cannot fail, so its readers share it.
Cause: the condition lies below the groups, and an excerpt (processing/views/src/planner/sharing.rs) has none."""
from lib_sqljobs import *
from confluent_kafka import TopicPartition

job = lambda columns: f"""CREATE SOURCE sales (customer INT, qty INT, cents INT) WITH (topic = 'sales');
CREATE VIEW totals AS SELECT customer, max(cents), sum({'cents' if CONTROL else 'qty * cents'}) AS total FROM sales GROUP BY 1;
CREATE MATERIALIZED VIEW v AS SELECT {columns} FROM totals WHERE customer < 99;"""
c = sql_cluster(job("*"), "--partitions", "1")
produce(c.kafka, "sales", [(1, {"customer": 1, "qty": 1, "cents": 10})])
c.covered("sales", 1)
admin = AdminClient({"bootstrap.servers": c.kafka, "log_level": 0})
expire = lambda: all(it.exception() is None for it in admin.delete_records([TopicPartition("sales", 0, -1)]).values())
assert any(time.sleep(1) or expire() for _ in range(60))
refusal = change_job(c, job("customer, total"))
verdict(bool(refusal), f"the upgrade: {refusal or 'accepted'}")
