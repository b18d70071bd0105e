#!/usr/bin/env python3
"""Promises: P150 and N28. A changed view appears whole. Here an upgrade is accepted, and the view then has no answer. Nothing is lost.
Steps: a job commits 1,000 rows of Apache Kafka with the tutorial's keys, and then the deletions of 500. An upgrade gives the source its
primary key. The error names one key at a time, of some hundreds. The file that ran before brings the old view back. The control has the key from the start.
--own-log: Weir's log. 0.2.0 has the key, and takes the deletions seconds after the rows. Weir is upgraded, and then the source gets a column.
Cause: the order of two partitions is noted only from cluster version 2 on, and in Apache Kafka only for a source with a primary key.
See journal/bugs/a-changed-source-forgot-the-order.md."""
from lib_upgrades import *

OWN = "--own-log" in sys.argv
KEYED = not OWN
OTHER = "CREATE SOURCE other (n BIGINT) WITH (topic = 'other'); CREATE MATERIALIZED VIEW others AS SELECT count(*) FROM other;\n"
JOB = OTHER + ("CREATE SOURCE plans (customer BIGINT PRIMARY KEY, price BIGINT%s) WITH (topic = 'plans');\n"
               "CREATE MATERIALIZED VIEW prices AS SELECT customer, price FROM plans;\n")
count = lambda: commits(c, 60) and answer(c, "SELECT count(*) FROM prices")
old = not (CONTROL or KEYED)

kafka = None if OWN else Kafka()
if kafka:
    kafka.create("plans", 4), kafka.create("other")
c = start((JOB % "").replace(" PRIMARY KEY", "") if KEYED and not CONTROL else JOB % "", kafka, old=old)
put(kafka or c, "plans", ({"key": str(n), "value": json.dumps({"customer": n, "price": 10})} for n in range(1000)))
c.covered("plans", 1000)
if old and not OWN:
    upgrade_weir(c)
put(kafka or c, "plans", ({"key": json.dumps({"customer": n}), "value": None} for n in range(500)))
c.covered("plans", 1500)
if old and OWN:
    upgrade_weir(c)
assert (before := count()) == "500" or KEYED, before

if refusal := change(c, JOB % ", note TEXT"):
    verdict(False, "refused: " + refusal)
after = count()
assert not change(c, JOB % "")
verdict(after != "500", f"500 rows are right. After the upgrade: {after[:190]}. With the first file: {count()[:40]}")
