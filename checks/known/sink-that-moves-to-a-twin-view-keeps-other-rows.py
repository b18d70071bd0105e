#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view and its sinks always have the same rows".
Steps: `big` has 1,010 rows. `twin`, with the same query and a sink, is added with a drop, and has 10. The sink moves to `big`, and `twin` goes.
The upgrade is accepted, and the sink lacks 1,000 of its view's rows for good.
Cause: a sink's signature (job.rs, outputs) and losses.rs new_sinks go by the node, so the sink keeps the rows of its former view.
Control: `twin` has another condition, and the move has the drop that it then needs."""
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


def rows_in(c, topic):
    """How many keys of the sink's topic have a row."""
    time.sleep(3)
    words = ["kcat", "-b", c.kafka, "-C", "-t", topic, "-e", "-q", "-f", "%k\t%s\n"]
    lines = subprocess.run(words, capture_output=True, text=True, timeout=60).stdout.splitlines()
    return sum(map(bool, dict(line.split("\t") for line in lines).values()))


BIG = SOURCE + M("big", "SELECT id, cents FROM sales WHERE cents > 5")
TWIN = M("twin", f"SELECT id, cents FROM sales WHERE cents > {4 if CONTROL else 5}")
sink = lambda view: f"CREATE SINK out FROM {view} WITH (topic = 'out');\n"
c = sql_cluster(BIG)
fill(c)
assert change_job(c, BIG + TWIN + sink("twin"), "expired records of sales") is None and settled(c, "SELECT count(*) FROM twin") == "10"
if change_job(c, BIG + sink("big"), "twin"):
    assert change_job(c, BIG + sink("big"), "twin", "expired records of sales") is None
sell(c, range(1010, 1020))
view, out = settled(c, "SELECT count(*) FROM big"), rows_in(c, "out")
verdict(view != str(out), f"the view has {view} rows, and its sink {out}")
