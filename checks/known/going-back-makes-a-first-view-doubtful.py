#!/usr/bin/env python3
"""Promise: sql-jobs.md: going back "brings back the old views with all records", and a changed view gets its past from groups that the job has.
After going back to the first file, a view that is changed to read `owed` is refused as if 0.2.0 had added that. Control: no going back."""
from lib_sqljobs import *
from confluent_kafka import TopicPartition
M = lambda name, query: f"CREATE MATERIALIZED VIEW {name} AS {query};\n"
SOURCE = "CREATE SOURCE sales (id INT, customer INT, qty INT, cents INT) WITH (topic = 'sales');\n"


def sell(c, ids):
    produce(c.kafka, "sales", [(i, dict(id=i, customer=i % 10, qty=1, cents=10)) for i in ids])
    c.covered("sales", ids.stop)


def fill(c):
    """1,010 sales of 10 cents. The first 1,000 are deleted once the job has counted them, as retention would."""
    sell(c, range(1000))
    admin = AdminClient({"bootstrap.servers": c.kafka, "log_level": 0})
    places = [TopicPartition("sales", p, -1) for p in admin.list_topics("sales").topics["sales"].partitions]
    for _ in range(30):
        if not any([it.exception() for it in admin.delete_records(places).values()]):
            return sell(c, range(1000, 1010))
        time.sleep(1)
    raise RuntimeError("cannot delete the records")


def settled(c, query):
    time.sleep(2)
    return answer(c, query)


owed = lambda value: SOURCE + M("owed", f"SELECT customer, sum({value}) AS total FROM sales GROUP BY 1")
ALL = M("all_sales", "SELECT sum(cents) AS total FROM sales")
c = sql_cluster(owed("cents") + ALL)
fill(c)
if not CONTROL:
    assert change_job(c, owed("cents / (qty - 1)") + ALL, "expired records of sales") is None and "by zero" in settled(c, "SELECT * FROM owed")
    assert change_job(c, owed("cents") + ALL) is None and settled(c, "SELECT sum(total) FROM owed") == "10100"
refusal = change_job(c, owed("cents") + M("all_sales", "SELECT sum(total) AS total FROM owed"))
verdict(bool(refusal), refusal or "accepted")
