#!/usr/bin/env python3
"""Promise: ledger.md: a query of `log.TOPIC` fails with 72000 if records THAT IT NEEDS have expired. It worked in 0.2.0.
Steps: a transaction begins, and ten records of yesterday are then deleted, as retention would. A query of the last hour fails, and is told to
"bound `timestamp` ... from below", which it has. The control deletes nothing.
Cause (read): `Log::locate` (crates/services/sql/src/source/log/mod.rs) drops the search by time once the partition's start has moved at all."""
from lib_operator import *
import psycopg
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

c = sql_cluster("events", "totals")
admin, sender, now = AdminClient({"bootstrap.servers": c.kafka, "log_level": 0}), Sender(c, {"enable.idempotence": True}), int(time.time() * 1000)
admin.create_topics([NewTopic("t", 1)])["t"].result()
for n in range(100):
    sender.send("t", n, n, timestamp=now - 86_400_000 * (n < 50))
sender.flush()
with psycopg.connect(f"postgresql://weir@{c.ledger}/weir") as connection:
    connection.execute("SELECT 1")
    if "--control" not in sys.argv:
        [it.result() for it in admin.delete_records([TopicPartition("t", 0, 10)]).values()]
    try:
        answer = connection.execute("SELECT count(*) FROM log.t WHERE timestamp > now() - interval '1 hour'").fetchone()[0]
    except psycopg.Error as error:
        answer = error
verdict(answer != 50, f"the query of the last hour gives: {answer}")
