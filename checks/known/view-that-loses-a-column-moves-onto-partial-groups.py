#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view that is changed ... needs --drop to use another view's state that lacks records".
Steps: `report` joins the plain view `totals` (10100) with `recent`, which was added with a drop (100). An upgrade with no drop only takes the
column `n` out of `report`. Its total silently falls to 100, while `board`, which reads the same plain view, has 10100.
Cause: its lazy plan of `totals` is now the node of `recent`. Past::bystanders and Heritage::check excuse every partial node that the forerunner read anywhere.
Control: `report` does not join `recent`."""
from lib_sales import *

HEAD = SOURCE + "CREATE VIEW totals AS SELECT customer, count(*) AS n, sum(qty * cents) AS total FROM sales GROUP BY customer;\n" + M("board", "SELECT * FROM totals")
RECENT = M("recent", "SELECT customer, sum(qty * cents) AS total FROM sales GROUP BY customer")
JOINED = "r.total AS lately FROM totals t JOIN recent r USING (customer)"
c = sql_cluster(HEAD)
fill(c)
assert change_job(c, HEAD + RECENT, "expired records of sales") is None and settled(c, "SELECT sum(total) FROM recent") == "100"
report = lambda more: M("report", f"SELECT t.customer, t.total, {more}" + ("0 AS lately FROM totals t" if CONTROL else JOINED))
assert change_job(c, HEAD + RECENT + report("t.n, ")) is None and settled(c, "SELECT sum(total) FROM report") == "10100"
refusal = change_job(c, HEAD + RECENT + report(""))
got = settled(c, "SELECT sum(total) FROM report")
verdict(got != "10100", f"{refusal or 'accepted with no drop'}; the total went from 10100 to {got}")
