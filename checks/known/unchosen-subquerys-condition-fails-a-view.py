#!/usr/bin/env python3
"""Promise: a materialized view is what PostgreSQL would answer.
Steps: no row chooses a subquery, whose condition divides by zero for one of its own rows. PostgreSQL never runs it. The view fails.
Control: that row has no zero.
Cause: processing/views/src/planner/subqueries.rs puts off only a subquery's last step until a row chooses it."""
from lib_sqljobs import *

c = sql_cluster("""CREATE SOURCE s (i INT) WITH (topic = 's');
CREATE MATERIALIZED VIEW v AS SELECT CASE WHEN i = 99 THEN (SELECT count(*) FROM s WHERE 10 / i > 1) ELSE 7 END AS n FROM s;""")
produce(c.kafka, "s", [(1, {"i": 1 if CONTROL else 0})])
c.covered("s", 1)
got = answer(c, "SELECT n FROM v")
verdict(got != "7", f"PostgreSQL answers 7, and the view gives: {got}")
