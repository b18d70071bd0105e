#!/usr/bin/env python3
"""Promises: P150 and N28. A changed view appears whole. Here an upgrade is accepted, and the view then has no answer. Nothing is lost.
Steps: a source on Apache Kafka loses its primary key. The job commits 1,000 rows with the tutorial's keys, and then the deletions of 500. An upgrade
gives the key back. The error names one key at a time, of some hundreds. In the control the source has never had a key, and the upgrade is refused.
Cause: the order of two partitions is noted only for a source with a primary key, from cluster version 2 on. The upgrade's check cannot read those notes,
so it passes over a topic that has ever had a key. See journal/bugs/a-changed-source-forgot-the-order.md."""
from lib_upgrades import *

JOB = "CREATE SOURCE plans (customer BIGINT %s, price BIGINT) WITH (topic = 'plans'); CREATE MATERIALIZED VIEW prices AS SELECT * FROM plans;"
keyed, plain, kafka = JOB % "PRIMARY KEY", JOB % "", Kafka()
kafka.create("plans", 4)
c = start(plain if CONTROL else keyed, kafka)
assert change(c, plain) is None
put(kafka, "plans", ({"key": str(n), "value": json.dumps({"customer": n, "price": 10})} for n in range(1000)))
c.covered("plans", 1000)
put(kafka, "plans", ({"key": json.dumps({"customer": n}), "value": None} for n in range(500)))
c.covered("plans", 1500)

if refusal := change(c, keyed):
    verdict(False, "refused: " + refusal)
after = commits(c, 60) and answer(c, "SELECT count(*) FROM prices")
verdict(after != "500", f"500 rows are right. After the upgrade: {after[:190]}")
