#!/usr/bin/env python3
"""Promise: sql-jobs.md: going back "brings back the old views with all records", and a changed view gets its past from groups that the job has.
After going back to the first file, a view that is changed to read `owed` is refused as if 0.2.0 had added that. Control: no going back."""
from lib_sales import *

owed = lambda value: SOURCE + M("owed", f"SELECT customer, sum({value}) AS total FROM sales GROUP BY 1")
ALL = M("all_sales", "SELECT sum(cents) AS total FROM sales")
c = sql_cluster(owed("cents") + ALL)
fill(c)
if not CONTROL:
    assert change_job(c, owed("cents / (qty - 1)") + ALL, "expired records of sales") is None and "by zero" in settled(c, "SELECT * FROM owed")
    assert change_job(c, owed("cents") + ALL) is None and settled(c, "SELECT sum(total) FROM owed") == "10100"
refusal = change_job(c, owed("cents") + M("all_sales", "SELECT sum(total) AS total FROM owed"))
verdict(bool(refusal), refusal or "accepted")
