#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view computes only those rows and columns of a plain view that it needs". NO record has expired, and there is no 0.2.0.
`other` was once changed, failed, and went back. `owed` fails on a column, which is then taken from it. It goes on failing. Control: no going back."""
from lib_sales import *

HEAD = SOURCE + "CREATE VIEW totals AS SELECT customer, sum(cents / (qty - 1)) AS odd, sum(qty * cents) AS total FROM sales GROUP BY customer;\n"
owed = lambda columns: M("owed", f"SELECT {columns} FROM totals")
other = lambda value="qty * cents": M("other", f"SELECT customer, sum({value}) AS total FROM sales GROUP BY customer")
c = sql_cluster(HEAD + owed("*") + other())
sell(c, range(100))
if not CONTROL:
    assert change_job(c, HEAD + owed("*") + other("1 / (qty - 1)")) is None and "by zero" in settled(c, "SELECT * FROM other")
    assert change_job(c, HEAD + owed("*") + other()) is None and settled(c, "SELECT sum(total) FROM other") == "1000"
assert change_job(c, HEAD + owed("customer, total") + other()) is None
got = settled(c, "SELECT sum(total) FROM owed")
verdict(got != "1000", f"without the column, the view gives {got}")
