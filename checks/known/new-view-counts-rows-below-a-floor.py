#!/usr/bin/env python3
"""Promise (docs/sql-jobs.md): in each epoch, every view is its query's answer.
Steps: a view has eight rows, a day apart, and gets a floor of four days. An upgrade adds a view that counts it, and counts all eight.
Control: there is no floor.
Cause: a floor deletes rows only in the ledger, and the new view is filled from the job's state."""
from lib_ledger import *

JOB = """CREATE SOURCE raw (t TIMESTAMPTZ) WITH (topic = 'raw');
CREATE MATERIALIZED VIEW daily AS SELECT t, count(*) AS n FROM raw GROUP BY t;"""
c = Ledger(JOB)
c.send("raw", [(day, {"t": rfc3339(time.time() - 86400 * day - 60)}) for day in range(1, 9)])
if not CONTROL:
    c.weir("table", "retain", "daily", "--by", "t", "--for", "4days", "--delete")
c.next_epochs()
done = c.weir("upgrade", "--job", saved(JOB + "CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM daily;"), check=False)
if done.returncode and "floor" in done.stderr:
    verdict(False, "the upgrade is refused")
assert done.returncode == 0, done.stderr
c.next_epochs(4)
rows, counted = c.sql("SELECT (SELECT count(*) FROM daily), (SELECT n FROM total)").split("|")
verdict(rows != counted, f"the view has {rows} rows, and the new view counts {counted}")
