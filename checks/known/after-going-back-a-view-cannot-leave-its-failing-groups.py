#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view computes only those rows and columns of a plain view that it needs". NO record has expired, and there is no 0.2.0.
`other` was once changed, failed, and went back. `owed` fails on a column, which is then taken from it. It goes on failing. Control: no going back."""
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


HEAD = SOURCE + "CREATE VIEW totals AS SELECT customer, sum(cents / (qty - 1)) AS odd, sum(qty * cents) AS total FROM sales GROUP BY customer;\n"
owed = lambda columns: M("owed", f"SELECT {columns} FROM totals")
other = lambda value="qty * cents": M("other", f"SELECT customer, sum({value}) AS total FROM sales GROUP BY customer")
c = sql_cluster(HEAD + owed("*") + other())
sell(c, range(100))
if not CONTROL:
    assert change_job(c, HEAD + owed("*") + other("1 / (qty - 1)")) is None and "by zero" in settled(c, "SELECT * FROM other")
    assert change_job(c, HEAD + owed("*") + other()) is None and settled(c, "SELECT sum(total) FROM other") == "1000"
assert change_job(c, HEAD + owed("customer, total") + other()) is None
got = settled(c, "SELECT sum(total) FROM owed")
verdict(got != "1000", f"without the column, the view gives {got}")
