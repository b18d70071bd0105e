#!/usr/bin/env python3
"""Promise (docs/sql-windows.md): rows that are final leave the job's state, so the job can run for years.
Steps: a sink reads a view of closed windows. 200 pages get a click in each of 1,500 minutes. The saved state grows with the closed windows.
Control: the job has no sink.
Cause: `News` in processing/sqljob/src/sink.rs keeps every record that it has written, and has no deadline."""
from lib_windows import *

c = sql_cluster("""CREATE SOURCE clicks (page BIGINT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '5 seconds') WITH (topic = 'clicks', timestamps = 'seconds');
CREATE MATERIALIZED VIEW closed AS SELECT page, window_start, count(*) AS n FROM TUMBLE(clicks, t, INTERVAL '1 minute')
    GROUP BY page, window_start EMIT ON WINDOW CLOSE;
""" + "CREATE SINK out FROM closed WITH (topic = 'out');" * (not CONTROL), "--partitions", "1", interval="200ms")
sizes = []
for first in range(0, 1500, 50):
    send(c, "clicks", 0, *({"page": page, "t": 60 * minute} for minute in range(first, first + 50) for page in range(200)))
    c.covered("clicks", 200 * (first + 50))
    if first % 500 == 450:
        some_epochs(c, 10)
        sizes.append(sum(worker["archives"]["bytes"] for worker in c.status()["job"]["workers"]) // 1000)
assert c.sql("SELECT count(*) FROM closed") == str(200 * 1498)
verdict(sizes[2] > max(1.5 * sizes[0], 1500), f"after each 100,000 closed windows, the job's saved state has {sizes} kB")
