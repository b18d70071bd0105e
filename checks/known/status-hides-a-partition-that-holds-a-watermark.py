#!/usr/bin/env python3
"""Expectation: the status says which partition a watermark waits for, as it does for a job in Rust (docs/runbook.md).
Steps: a source in SQL has two partitions, and one gets no record. For 80 s no window closes, and the status names no watermark.
Control: both partitions get records.
Cause: processing/sqljob/src/lateness.rs keeps its watermarks apart from those that the workers report."""
from lib_windows import *

c = sql_cluster("""CREATE SOURCE s (t TIMESTAMPTZ, WATERMARK FOR t AS t) WITH (topic = 's', timestamps = 'seconds');
CREATE MATERIALIZED VIEW v AS SELECT window_start, count(*) FROM TUMBLE(s, t, INTERVAL '1 second') GROUP BY 1 EMIT ON WINDOW CLOSE;""", "--partitions", "2")
for second in range(0, 80, 2):
    for partition in range(1 + CONTROL):
        send(c, "s", partition, {"t": second})
    time.sleep(2)
    closed, status = int(answer(c, "SELECT count(*) FROM v")), c.weir("status", check=False).stdout
    if closed or "watermark" in status:
        break
verdict(not closed and "watermark" not in status, f"{closed} windows have closed, and the status says: {status.splitlines()[0]}")
