#!/usr/bin/env python3
"""Promises: P150, P147, N28. U8 remains, as a view that fails. sql-jobs.md: on Apache Kafka the job knows the order of two records "if it had
committed the earlier record before the later one was sent". Here it had, and the view was right until an upgrade that is accepted without a word.
Steps: 0.2.0 commits 1,000 rows with the tutorial's keys. Weir is upgraded, and the version raised. Then 500 rows are deleted, and the view has 500.
An upgrade adds a column to the source. The view has no answer from then on, and going back to the old file does not bring it back. The
error names one key at a time, of some hundreds. The control has the new release from the start.
--returning: no 0.2.0. An upgrade drops the source, and the next brings it back.
--keyed: no 0.2.0. The source gets its primary key in the upgrade.
--own-log: Weir's log. 0.2.0 also takes the deletions, seconds after the rows. The manual excepts only records from "before the cluster ran a job in SQL".
Cause (read): `Sightings::stretch_from` in sqljob/src/sightings.rs takes a record without a `Read` entry for one that this epoch is the first
to read, though it lies before the checkpoint's offsets. No entry is made for those offsets when the state begins, and the state exists
only while a source with a primary key does. `check` in catch_up.rs does not refuse, and the old rows are gone with the first checkpoint.
0.2.0 gives an answer instead, which may have deleted rows in it (U8)."""
from lib_upgrades import *

RETURNING, KEYED, OWN = (it in sys.argv for it in ("--returning", "--keyed", "--own-log"))
OTHER = "CREATE SOURCE other (n BIGINT) WITH (topic = 'other'); CREATE MATERIALIZED VIEW others AS SELECT count(*) FROM other;\n"
JOB = OTHER + ("CREATE SOURCE plans (customer BIGINT PRIMARY KEY, price BIGINT%s) WITH (topic = 'plans');\n"
               "CREATE MATERIALIZED VIEW prices AS SELECT customer, price FROM plans;\n")
count = lambda: commits(c, 60) and answer(c, "SELECT count(*) FROM prices")
old = not (CONTROL or RETURNING or KEYED)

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

if RETURNING and not CONTROL:
    assert not change(c, OTHER, "prices") and commits(c, 60)
if refusal := change(c, JOB % ("" if RETURNING and not CONTROL else ", note TEXT")):
    verdict(False, "refused: " + refusal)
after = count()
assert not change(c, JOB % "")
verdict(after != "500", f"500 rows are right. After the upgrade: {after[:190]}. With the first file: {count()[:40]}")
