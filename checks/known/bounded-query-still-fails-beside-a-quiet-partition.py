#!/usr/bin/env python3
"""Promise: ledger.md: a query of `log.TOPIC` fails with 72000 if records that it NEEDS have expired (V13's own case).
Steps: V13's script, with a second partition that has only yesterday's records. Those expire during a transaction, and a query of the last
hour fails, and is told to bound `timestamp`. The control leaves one of them.
Cause: `PartitionState::start_since` (sql/src/source/log/snapshot.rs) wants `start < first`, which an emptied partition never has."""
from lib_operator import *
import psycopg
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

c = sql_cluster("events", "totals")
admin, sender, now = AdminClient({"bootstrap.servers": c.kafka, "log_level": 0}), Sender(c, {"enable.idempotence": True}), int(time.time() * 1000)
admin.create_topics([NewTopic("t", 2)])["t"].result()
for n in range(100):
    sender.send("t", n, n, timestamp=now - 86_400_000 * (n < 50), partition=int(n < 10))
sender.flush()
with psycopg.connect(f"postgresql://weir@{c.ledger}/weir") as connection:
    connection.execute("SELECT 1")
    [it.result() for it in admin.delete_records([TopicPartition("t", 1, 10 - ("--control" in sys.argv))]).values()]
    try:
        answer = connection.execute("SELECT count(*) FROM log.t WHERE timestamp > now() - interval '1 hour'").fetchone()[0]
    except psycopg.Error as error:
        answer = error
verdict(answer != 50, f"the query of the last hour gives: {answer}")
