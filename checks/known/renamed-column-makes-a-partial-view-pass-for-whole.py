#!/usr/bin/env python3
"""Promise: sql-jobs.md: "If several views or their new sinks need such a --drop, each that has those records now ... also needs --drop 'past of VIEW'".
Steps: `small` is added with a drop, and has 10 rows. An upgrade renames one of its columns. A later one adds a view, with the drop that this needs,
and moves the sink of `big` to `small`. That is accepted, and the sink deletes 1,000 rows.
Cause: Planner::declare asks Heritage::marks afresh for a view that keeps its rows, so one without groups is marked whole. bystanders then sees no gap.
Control: the column is not renamed, and the upgrade is rightly refused."""
from lib_sales import *

BIG = SOURCE + M("big", "SELECT id, cents FROM sales WHERE cents > 5")
small = lambda name: M("small", f"SELECT id, cents AS {name} FROM sales WHERE cents > 1")
sink = lambda view: f"CREATE SINK out FROM {view} WITH (topic = 'out');\n"
c = sql_cluster(BIG + sink("big"))
fill(c)
assert change_job(c, BIG + sink("big") + small("cents" if CONTROL else "c"), "expired records of sales") is None
assert settled(c, "SELECT count(*) FROM small") == "10"
assert CONTROL or change_job(c, BIG + sink("big") + small("cents")) is None
assert rows_in(c, "out") == 1010
refusal = change_job(c, BIG + small("cents") + sink("small") + M("ids", "SELECT id FROM sales"), "expired records of sales")
settled(c, "SELECT count(*) FROM ids")
got = rows_in(c, "out")
verdict(got != 1010, f"{refusal or 'accepted with no drop of a past'}; the sink went from 1010 rows to {got}")
