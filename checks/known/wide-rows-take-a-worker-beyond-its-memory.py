#!/usr/bin/env python3
"""Promise: a worker takes at most twice its memory budget and 200 MiB.
Steps: with a budget of 64 MiB, a view joins 4,000 rows of 50 kB with their plan.
Control: the rows have 50 bytes.
Cause: see journal/bugs/K39-wide-rows-in-a-view.md."""
from lib_sqljobs import *

rows, width = 4000, 50 if CONTROL else 50_000
c = sql_cluster("""CREATE SOURCE events (id BIGINT PRIMARY KEY, plan BIGINT, note TEXT) WITH (topic = 'events');
CREATE SOURCE plans (plan BIGINT PRIMARY KEY, price BIGINT) WITH (topic = 'plans');
CREATE MATERIALIZED VIEW priced AS SELECT id, note, price FROM events JOIN plans USING (plan);""", "--workers", "1", "--worker-memory-mib", "64")
produce(c.kafka, "plans", [(1, {"plan": 1, "price": 1})])
produce(c.kafka, "events", ((number, {"id": number, "plan": 1, "note": os.urandom(width // 2).hex()}) for number in range(rows)))
is_whole = any(time.sleep(1) or answer(c, "SELECT count(*) FROM priced") == str(rows) for _ in range(180))
peak = max(int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10 for pid in c.pids(role="worker"))
verdict(peak > 2 * 64 + 200 or not is_whole, f"the worker took {peak} MiB, and the view is {'whole' if is_whole else 'not whole'}")
