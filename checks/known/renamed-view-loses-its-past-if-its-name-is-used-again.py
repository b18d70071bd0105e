#!/usr/bin/env python3
"""Promise: sql-jobs.md: "If several views ... need such a --drop, each that has those records now, or may replace a view that has, also needs --drop 'past of VIEW'".
Steps: one upgrade renames `totals` to `sales_totals` with one more column, gives the name `totals` to a view of another topic, and adds `ids`, which needs a drop.
With that drop, and no other, the totals silently fall from 10100 to 100.
Cause: Past::forerunners gives a new name only those views whose names are gone, and the namesake has no topic in common.
Control: the view of the other topic gets a fresh name, and the upgrade is rightly refused."""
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


HEAD = SOURCE + "CREATE SOURCE refunds (id INT, cents INT) WITH (topic = 'refunds');\n"
totals = lambda name, more="": M(name, f"SELECT customer, sum(cents) AS total{more} FROM sales GROUP BY 1")
c = sql_cluster(HEAD + totals("totals"))
fill(c)
new = HEAD + totals("sales_totals", ", count(*) AS n") + M("other" if CONTROL else "totals", "SELECT sum(cents) AS total FROM refunds") + M("ids", "SELECT id FROM sales")
refusal = change_job(c, new, "expired records of sales", *["totals"] * CONTROL)
got = settled(c, f"SELECT sum(total) FROM {'totals' if refusal else 'sales_totals'}")
verdict(got != "10100", f"{refusal or 'accepted with no drop of a past'}; the total went from 10100 to {got}")
