#!/usr/bin/env python3
"""Promises: B1, P147, and sql-jobs.md: "A record that does not fit becomes a row of `rejects`".
Steps: an upgrade makes a source's BIGINT a NUMERIC, and its view fails. 100 records with 1.5 come, which only the old source rejects. The job goes
back to the old file with `--drop 'way back'`, so as not to keep the failed view. The 100 are covered, but neither counted nor in `rejects`, for good.
The control goes back without that option.
Cause (read): `listed` in crates/processing/sqljob/src/rejects.rs lays out the operator with the "unlisted rejects" only if the new job has a
former source itself. Otherwise their state is let go of unasked, although the old source comes back as a kept part."""
from lib_upgrades import *

JOB = "CREATE SOURCE s (k BIGINT, n %s) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT k, count(*) / %s AS c FROM s GROUP BY k;"
old, new = JOB % ("BIGINT", "1"), JOB % ("NUMERIC(10, 2)", "k")
c = start(old)
put(c, "s", [{"value": '{"k": 0, "n": 1}'}] * 100)
c.covered("s", 100)
assert change(c, new) is None and until(lambda: "division by zero" in answer(c, "SELECT * FROM v"), 60)
put(c, "s", [{"value": '{"k": 0, "n": 1.5}'}] * 100)
c.covered("s", 200)
assert change(c, old, *([] if CONTROL else ["way back"])) is None and commits(c, 60, 6)
counted, rejected = int(answer(c, "SELECT c FROM v")), int(answer(c, "SELECT count(*) FROM rejects"))
verdict(counted + rejected != 200, f"of 200 records, {counted} are counted and {rejected} rejected")
