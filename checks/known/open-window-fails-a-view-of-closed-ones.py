#!/usr/bin/env python3
"""Promise (docs/sql-windows.md): a view with EMIT ON WINDOW CLOSE has the rows of the windows that are closed.
Steps: one window is closed. The next is open, and its sum is 0 so far, which the view's HAVING divides by. The view has no answer.
Control: that sum is 1.
Cause: processing/views/src/planner/gates.rs holds rows back only after HAVING."""
from lib_windows import *

c = sql_cluster("""CREATE SOURCE s (n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 's', timestamps = 'seconds');
CREATE MATERIALIZED VIEW v AS SELECT window_start, sum(n) AS n FROM TUMBLE(s, t, INTERVAL '1 minute')
    GROUP BY window_start HAVING 6 / sum(n) > 1 EMIT ON WINDOW CLOSE;""", "--partitions", "1")
send(c, "s", 0, {"n": 2, "t": 0}, {"n": 1 if CONTROL else 0, "t": 70})
c.covered("s", 2), some_epochs(c)
got = answer(c, "SELECT n FROM v")
verdict(got != "2", f"the closed window has the sum 2, and the view gives: {got}")
