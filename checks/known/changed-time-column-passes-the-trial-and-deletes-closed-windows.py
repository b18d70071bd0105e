#!/usr/bin/env python3
"""An upgrade redefines the watermark's own column, needs no --drop, and all closed windows vanish. A sink deletes them.

Promise (docs/sql-windows.md, "Changing a source that has a watermark"): only "other columns" may change without a confirmation,
"closed windows stay closed", and Weir refuses the upgrade if "the watermark ... changes".

Steps: three windows have closed and gone to a sink. The upgrade keeps the name `t` and the delay, but takes `t` from the Kafka
timestamp instead of the payload. No record is late under either rule, so the trial passes and the job switches. The closed windows
leave the view, and the sink deletes them. `t TIMESTAMPTZ` -> `t TIMESTAMP` passes too, and moves the watermark back by the
records' offset from UTC. With --control the upgrade adds another column, and nothing changes.

Cause: `successions` in crates/processing/sqljob/src/replacements.rs compares only the *name* of the watermark's column
(`has_same_column`), not its type or its METADATA, and the digest in lateness.rs has offsets and no times.
"""
from lib_windows import *


def statements(columns):
    return f"""CREATE SOURCE events (n INT, {columns}, WATERMARK FOR t AS t - INTERVAL '1 second') WITH (topic = 'events');
        CREATE MATERIALIZED VIEW closed AS
            SELECT window_start, sum(n) AS total FROM TUMBLE(events, t, INTERVAL '10 seconds') GROUP BY 1 EMIT ON WINDOW CLOSE;
        CREATE SINK out FROM closed WITH (topic = 'out');"""


cluster = sql_cluster(statements("t TIMESTAMPTZ"), "--partitions", "1")
windows = lambda: answer(cluster, "SELECT window_start, total FROM closed ORDER BY 1").splitlines()
send(cluster, "events", 0, *({"n": 1, "t": f"2026-01-01T10:00:{second:02}Z"} for second in range(35)))
until("three closed windows", lambda: len(windows()) == 3)
before = windows()

refusal = change_job(cluster, statements("t TIMESTAMPTZ, note TEXT" if CONTROL else "t TIMESTAMPTZ METADATA FROM 'timestamp'"))
assert refusal is None or not CONTROL and "lateness of events" in refusal, refusal
some_epochs(cluster, 5)
said = subprocess.run(["kcat", "-b", cluster.kafka, "-C", "-t", "out", "-e", "-q", "-Z"], capture_output=True, text=True).stdout.split()
verdict(windows() != before, f"the upgrade was {'refused' if refusal else 'accepted with no --drop'}. The view had 3 closed windows "
        f"and now has {len(windows())}, and its sink has {said.count('NULL')} deletions")
