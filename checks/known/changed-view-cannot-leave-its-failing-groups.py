#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view computes only those rows and columns of a plain view that it needs", unless the job keeps that whole or the log lacks its past.
`owed` fails on a column, which is then taken from it. NO record has expired. It goes on failing, since 0.2.0 has added a view with the groups that it needs.
WEIR_020 is the `weir` of 0.2.0. Control: this release has added that view."""
from lib_sales import *

import lib
HEAD = SOURCE + "CREATE VIEW totals AS SELECT customer, sum(cents / (qty - 1)) AS odd, sum(qty * cents) AS total FROM sales GROUP BY customer;\n"
owed = lambda columns: M("owed", f"SELECT {columns} FROM totals")
OTHER = M("other", "SELECT customer, sum(qty * cents) AS total FROM sales GROUP BY customer")
add_other = lambda: change_job(c, HEAD + owed("*") + OTHER) is None and settled(c, "SELECT sum(total) FROM other") == "1000"
new, lib.WEIR = lib.WEIR, os.environ.get("WEIR_020", "weir-0.2.0")
c = sql_cluster(HEAD + owed("*"))
sell(c, range(100))
assert CONTROL or add_other()
c.weir("down")
lib.WEIR = new
c.weir("up"), c.look(), c.weir("raise-version")
assert not CONTROL or add_other()
assert change_job(c, HEAD + owed("customer, total") + OTHER) is None
got = settled(c, "SELECT sum(total) FROM owed")
verdict(got != "1000", f"without the column, the view gives {got}")
