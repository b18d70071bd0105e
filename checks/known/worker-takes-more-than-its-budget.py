#!/usr/bin/env python3
"""Expectation: a worker stays within its memory budget. The promise is only twice the budget and 200 MiB.
Steps: with a budget of 64 MiB, a view copies 300,000 rows of 200 bytes.
Control: there are 300 rows.
Cause: see journal/bugs/V233-limits-that-had-no-test.md."""
from lib_sqljobs import *

rows = 300 if CONTROL else 300_000
c = sql_cluster("""CREATE SOURCE events (id BIGINT PRIMARY KEY, note TEXT) WITH (topic = 'events');
CREATE MATERIALIZED VIEW notes AS SELECT id, note FROM events;""", "--workers", "1", "--worker-memory-mib", "64")
produce(c.kafka, "events", ((number, {"id": number, "note": os.urandom(100).hex()}) for number in range(rows)))
assert any(time.sleep(1) or answer(c, "SELECT count(*) FROM notes") == str(rows) for _ in range(180)), "the view is not whole"
peak = max(int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10 for pid in c.pids(role="worker"))
verdict(peak > 64, f"the worker took {peak} MiB")
