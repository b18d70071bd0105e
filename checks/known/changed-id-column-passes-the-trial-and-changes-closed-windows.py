#!/usr/bin/env python3
"""An upgrade redefines the column of `dedup_by`, needs no --drop, and records that had counted in closed windows no longer do.

Promise (docs/sql-windows.md, "Changing a source that has a watermark"): the upgrade "switches only if the new source has accepted
exactly the records that the old one has", and is refused if "`dedup_by` changes".

Steps: 35 records with distinct ids, and two Kafka keys, fill three closed windows with 10 each. The upgrade keeps the name `id`, but
takes it from the Kafka key. The trial passes and the job switches. Now 2 records count, one closed window has another total, the
sink deletes the other two, and `rejects` is empty. Another type does the same: NUMERIC(10,2) -> NUMERIC(10,0) left 8 of 30.
With --control the upgrade adds another column, and nothing changes.

Cause: `ids_of` in crates/processing/sqljob/src/replacements.rs compares only the *names* of the id's columns, and the digest
(`Partition::accept` in lateness.rs) is taken before repeats are dropped, so the trial does not see which records count.
"""
from lib_windows import *


def statements(columns):
    return f"""CREATE SOURCE events ({columns}, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '1 second')
            WITH (topic = 'events', dedup_by = 'id', dedup_for = '1 day');
        CREATE MATERIALIZED VIEW closed AS
            SELECT window_start, count(*) AS n FROM TUMBLE(events, t, INTERVAL '10 seconds') GROUP BY 1 EMIT ON WINDOW CLOSE;
        CREATE SINK out FROM closed WITH (topic = 'out');"""


cluster = sql_cluster(statements("id TEXT"), "--partitions", "1")
counts = lambda: answer(cluster, "SELECT n FROM closed ORDER BY window_start").split()
produce(cluster.kafka, "events", ((n % 2, {"id": f"e{n}", "t": f"2026-01-01T10:00:{n:02}Z"}) for n in range(35)))
until("three closed windows", lambda: counts() == ["10"] * 3)

refusal = change_job(cluster, statements("id TEXT, note TEXT" if CONTROL else "id TEXT METADATA FROM 'key'"))
assert refusal is None or not CONTROL and "lateness of events" in refusal, refusal
some_epochs(cluster, 5)
said = subprocess.run(["kcat", "-b", cluster.kafka, "-C", "-t", "out", "-e", "-q", "-Z"], capture_output=True, text=True).stdout.split()
verdict(counts() != ["10"] * 3, f"the upgrade was {'refused' if refusal else 'accepted with no --drop'}. The closed windows had 10, 10 and 10, "
        f"and now have {counts()}. The sink has {said.count('NULL')} deletions, and `rejects` {cluster.sql('SELECT count(*) FROM rejects')} rows")
