#!/usr/bin/env python3
"""Promise: sql-jobs.md: "If several views ... need such a --drop, each that has those records now, or may replace a view that has, also needs --drop 'past of VIEW'".
Steps: one upgrade renames `totals` to `sales_totals` with one more column, gives the name `totals` to a view of another topic, and adds `ids`, which needs a drop.
With that drop, and no other, the totals silently fall from 10100 to 100.
Cause: Past::forerunners gives a new name only those views whose names are gone, and the namesake has no topic in common.
Control: the view of the other topic gets a fresh name, and the upgrade is rightly refused."""
from lib_sales import *

HEAD = SOURCE + "CREATE SOURCE refunds (id INT, cents INT) WITH (topic = 'refunds');\n"
totals = lambda name, more="": M(name, f"SELECT customer, sum(cents) AS total{more} FROM sales GROUP BY 1")
c = sql_cluster(HEAD + totals("totals"))
fill(c)
new = HEAD + totals("sales_totals", ", count(*) AS n") + M("other" if CONTROL else "totals", "SELECT sum(cents) AS total FROM refunds") + M("ids", "SELECT id FROM sales")
refusal = change_job(c, new, "expired records of sales", *["totals"] * CONTROL)
got = settled(c, f"SELECT sum(total) FROM {'totals' if refusal else 'sales_totals'}")
verdict(got != "10100", f"{refusal or 'accepted with no drop of a past'}; the total went from 10100 to {got}")
