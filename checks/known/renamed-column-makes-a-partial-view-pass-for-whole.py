#!/usr/bin/env python3
"""Promise: sql-jobs.md: "If several views or their new sinks need such a --drop, each that has those records now ... also needs --drop 'past of VIEW'".
Steps: `small` is added with a drop, and has 10 rows. An upgrade renames one of its columns. A later one adds a view, with the drop that this needs,
and moves the sink of `big` to `small`. That is accepted, and the sink deletes 1,000 rows.
Cause: Planner::declare asks Heritage::marks afresh for a view that keeps its rows, so one without groups is marked whole. bystanders then sees no gap.
Control: the column is not renamed, and the upgrade is rightly refused."""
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
small = lambda name: M("small", f"SELECT id, cents AS {name} FROM sales WHERE cents > 1")
sink = lambda view: f"CREATE SINK out FROM {view} WITH (topic = 'out');\n"
c = sql_cluster(BIG + sink("big"))
fill(c)
assert change_job(c, BIG + sink("big") + small("cents" if CONTROL else "c"), "expired records of sales") is None
assert settled(c, "SELECT count(*) FROM small") == "10"
assert CONTROL or change_job(c, BIG + sink("big") + small("cents")) is None
assert rows_in(c, "out") == 1010
refusal = change_job(c, BIG + small("cents") + sink("small") + M("ids", "SELECT id FROM sales"), "expired records of sales")
settled(c, "SELECT count(*) FROM ids")
got = rows_in(c, "out")
verdict(got != 1010, f"{refusal or 'accepted with no drop of a past'}; the sink went from 1010 rows to {got}")
