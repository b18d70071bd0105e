#!/usr/bin/env python3
"""Promise (docs/sql-windows.md, "Late records"): a producer whose clock is ahead makes nothing late.
Steps: Apache Kafka gets a record from a clock that is 10 s ahead, and then ten punctual ones. The job reads them when those 10 s have passed.
Control: the topic has LogAppendTime.
Cause: without an append time, processing/sqljob/src/lateness.rs cannot tell that record from a punctual one."""
from lib_clients import *

kafka = Kafka()
kafka.create("clicks", config={"message.timestamp.type": "LogAppendTime"} if CONTROL else {})
producer = kafka.producer()
for ahead in [10_000] + [0] * 10:
    at = int(time.time() * 1000) + ahead
    producer.produce("clicks", json.dumps({"t": at}), timestamp=at)
assert producer.flush(30) == 0
time.sleep(11)
c = sql_cluster("""CREATE SOURCE clicks (t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '5 seconds') WITH (topic = 'clicks', timestamps = 'milliseconds');
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM clicks;""", "--connections", saved(kafka.toml, "toml"))
c.covered("clicks", 11)
late = c.sql("SELECT count(*) FROM rejects")
verdict(late != "0", f"{late} of 10 punctual records are late")
