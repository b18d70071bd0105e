#!/usr/bin/env python3
"""Promise (docs/sql-windows.md): a late record is a row of `rejects`, and counts in no view of its source.
Steps: a record is late. An upgrade with --drop 'lateness of clicks' lengthens the delay. The record now counts, and is still listed.
Control: the new delay is too short for that record too.
Cause: `rejects` is append-only, so processing/sqljob/src/rejects.rs takes no row back."""
from lib_windows import *

job = lambda delay: f"""CREATE SOURCE clicks (t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '{delay} seconds') WITH (topic = 'clicks', timestamps = 'seconds');
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM clicks;"""
c = sql_cluster(job(5), "--partitions", "1")
send(c, "clicks", 0, {"t": 100}, {"t": 80})
c.covered("clicks", 2)
assert answer(c, "SELECT n FROM total") == "1"
must_change(c, job(10 if CONTROL else 30), "lateness of clicks")
some_epochs(c)
counted, listed = int(answer(c, "SELECT n FROM total")), int(c.sql("SELECT count(DISTINCT log_offset) FROM rejects"))
verdict(counted + listed != 2, f"of 2 records the view counts {counted}, and `rejects` lists {listed}")
