#!/usr/bin/env python3
"""Adding a column to a source with a watermark is refused if the same upgrade changes or adds another source of its topic.

Promise (docs/sql-windows.md, "Changing a source that has a watermark"): "You can add, remove or change other columns as long as the
same records count." None of the four listed reasons for a refusal applies. A second source is what that page itself advises.

Steps: a topic has two sources, with delays of 1 s and 30 s, and a view of each. No record is late. Producers have added a field,
and one upgrade adds that column to both. It is refused, and asks for `--drop 'lateness of SOURCE'`, which would also turn off the
trial of the real successor. With --control the column is added in two upgrades, and both pass.

Cause: `find` in crates/processing/sqljob/src/replacements.rs pairs, for the whole job (`of_jobs`), each source that is gone with
*every* added source of its topic. `check_lateness` in catch_up/verdicts.rs then wants a trial for each pair, also for the
old source with 1 s and the new one with 30 s, although no view moves between them.
"""
from lib_windows import *


def half(name, delay, column=""):
    return f"""CREATE SOURCE {name} (n INT, {column} t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '{delay} seconds')
            WITH (topic = 'events', timestamps = 'seconds');
        CREATE MATERIALIZED VIEW closed_{name} AS
            SELECT window_start, sum(n) AS total FROM TUMBLE({name}, t, INTERVAL '10 seconds') GROUP BY 1 EMIT ON WINDOW CLOSE;"""


cluster = sql_cluster(half("fast", 1) + half("slow", 30), "--partitions", "1")
send(cluster, "events", 0, *({"n": 1, "t": second} for second in range(55)))
cluster.covered("events", 55)
if CONTROL:
    must_change(cluster, half("fast", 1, "note TEXT,") + half("slow", 30))
refusal = change_job(cluster, half("fast", 1, "note TEXT,") + half("slow", 30, "note TEXT,"))
assert refusal is None or "lateness" in refusal, refusal
verdict(refusal is not None, refusal or "both sources have the new column")
