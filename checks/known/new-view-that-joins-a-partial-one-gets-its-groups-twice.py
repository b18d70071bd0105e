#!/usr/bin/env python3
"""Promise: V250: "a view with a new name prefers sound state"; sql-jobs.md: a new view gets its past from groups that the job has.
Steps: `board` shows the plain view `totals` (10100). `recent` is added with a drop (100). A new view, with no drop, joins `totals` and `recent`.
It shows 100 for the column of `totals` too, though the job has those groups whole.
Cause: past.rs Offer::lack_of counts topics. Both plans lack `sales` on the sound tier, by `recent`, so the lazy plan stays, which is the node of `recent`.
Control: the new view does not join `recent`."""
from lib_sales import *

HEAD = SOURCE + "CREATE VIEW totals AS SELECT customer, count(*) AS n, sum(qty * cents) AS total FROM sales GROUP BY customer;\n" + M("board", "SELECT * FROM totals")
RECENT = M("recent", "SELECT customer, sum(qty * cents) AS total FROM sales GROUP BY customer")
JOINED = "r.total AS lately FROM totals t JOIN recent r USING (customer)"
c = sql_cluster(HEAD)
fill(c)
assert change_job(c, HEAD + RECENT, "expired records of sales") is None and settled(c, "SELECT sum(total) FROM recent") == "100"
refusal = change_job(c, HEAD + RECENT + M("report", "SELECT t.customer, t.total, " + ("0 AS lately FROM totals t" if CONTROL else JOINED)))
got = settled(c, f"SELECT sum(total) FROM {'board' if refusal else 'report'}")
verdict(got != "10100", f"{refusal or 'accepted with no drop'}; totals.total is 10100 in board, and {got} in the new view")
