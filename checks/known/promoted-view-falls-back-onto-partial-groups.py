#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view that is changed or renamed ... needs --drop to use another view's state that lacks records".
Steps: `owed` was added with a drop, and shows 100. Its repair `owed2` reads groups that the job has always had, and shows 10100.
Rename `owed2` to `owed`, with no drop of records. The same query now silently shows 100.
Cause: Heritage::of and Past::forerunners take removed views for forerunners only if the name is new, and whole_offer ranks a namesake's partial groups above sound ones.
Control: the old `owed` is removed in an upgrade of its own."""
from lib_sales import *

HEAD = SOURCE + "CREATE VIEW totals AS SELECT customer, count(*) AS n, sum(qty * cents) AS total FROM sales GROUP BY customer;\n" + M("board", "SELECT * FROM totals")
PARTIAL = M("owed", "SELECT customer, sum(qty * cents) AS total FROM sales GROUP BY customer")
repair = lambda name: M(name, "SELECT customer, total FROM totals")
c = sql_cluster(HEAD)
fill(c)
assert change_job(c, HEAD + PARTIAL, "expired records of sales") is None and settled(c, "SELECT sum(total) FROM owed") == "100"
assert change_job(c, HEAD + PARTIAL + repair("owed2")) is None and settled(c, "SELECT sum(total) FROM owed2") == "10100"
if CONTROL:
    assert change_job(c, HEAD + repair("owed2"), "owed") is None and settled(c, "SELECT sum(total) FROM owed2") == "10100"
refusal = change_job(c, HEAD + repair("owed"), "owed2")
got = settled(c, f"SELECT sum(total) FROM {'owed2' if refusal else 'owed'}")
verdict(got != "10100", f"{refusal or 'accepted with no drop of records'}; the renamed view went from 10100 to {got}")
