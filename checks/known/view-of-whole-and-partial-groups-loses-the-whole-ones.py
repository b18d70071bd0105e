#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view that is changed ... needs --drop to use another view's state that lacks records".
Steps: `report` joins whole groups (plain view `owed`, 10100) with those of `recent`, which was added with a drop (100).
`owed` gains a count, which makes its groups those of `recent`. With no drop, report.total silently falls to 100.
Cause: Past::bystanders and Heritage::check excuse every partial node that the forerunner read anywhere, though it now replaces a sound one.
Control: `report` does not join `recent`, and the upgrade is rightly refused."""
from lib_sales import *

owed = lambda more="": f"CREATE VIEW owed AS SELECT customer, sum(cents) AS total{more} FROM sales GROUP BY 1;\n"
RECENT = M("recent", "SELECT customer, sum(cents) AS total, count(*) AS n FROM sales GROUP BY 1")
ALONE = M("report", "SELECT * FROM owed")
REPORT = ALONE if CONTROL else M("report", "SELECT o.*, r.total AS lately FROM owed o JOIN recent r USING (customer)")
c = sql_cluster(SOURCE + owed() + ALONE)
fill(c)
assert change_job(c, SOURCE + owed() + RECENT + ALONE, "expired records of sales") is None and settled(c, "SELECT sum(total) FROM recent") == "100"
if not CONTROL:
    assert change_job(c, SOURCE + owed() + RECENT + REPORT, "expired records of sales") is None
assert settled(c, "SELECT sum(total) FROM report") == "10100"
refusal = change_job(c, SOURCE + owed(", count(*) AS n") + RECENT + REPORT)
got = settled(c, "SELECT sum(total) FROM report")
verdict(got != "10100", f"{refusal or 'accepted with no drop'}; the total went from 10100 to {got}")
