#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A view and its sinks always have the same rows".
Steps: `big` has 1,010 rows. `twin`, with the same query and a sink, is added with a drop, and has 10. The sink moves to `big`, and `twin` goes.
The upgrade is accepted, and the sink lacks 1,000 of its view's rows for good.
Cause: a sink's signature (job.rs, outputs) and losses.rs new_sinks go by the node, so the sink keeps the rows of its former view.
Control: `twin` has another condition, and the move has the drop that it then needs."""
from lib_sales import *

BIG = SOURCE + M("big", "SELECT id, cents FROM sales WHERE cents > 5")
TWIN = M("twin", f"SELECT id, cents FROM sales WHERE cents > {4 if CONTROL else 5}")
sink = lambda view: f"CREATE SINK out FROM {view} WITH (topic = 'out');\n"
c = sql_cluster(BIG)
fill(c)
assert change_job(c, BIG + TWIN + sink("twin"), "expired records of sales") is None and settled(c, "SELECT count(*) FROM twin") == "10"
if change_job(c, BIG + sink("big"), "twin"):
    assert change_job(c, BIG + sink("big"), "twin", "expired records of sales") is None
sell(c, range(1010, 1020))
view, out = settled(c, "SELECT count(*) FROM big"), rows_in(c, "out")
verdict(view != str(out), f"the view has {view} rows, and its sink {out}")
