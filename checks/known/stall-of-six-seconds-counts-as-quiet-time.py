#!/usr/bin/env python3
"""A stall of the whole cluster for over 5 s counts as quiet time, so a partition goes idle and its delayed record is late.

Promise (docs/sql-windows.md, "Idle partitions"): "An outage does not count", and after one of "over 5 s, the waits of all partitions
of that topic begin again".

Steps: two partitions, and `idle_after` of 8 s. Each gets a record. All of the cluster's processes are then stopped for 5.4 s, as in a
frozen virtual machine. One producer is back at once, and the other 2 s later, with a record from the start of the stall. That is
rejected as late, although its partition was quiet for only about 4 s in which it could be written. With --control the stall lasts 9 s,
which the job notices, and the same record counts. It depends on when the last fetch began, so there are up to five rounds.

Cause: `fetch_from` in crates/services/kafka/src/consumer/ calls `lose_touch` only for a fetch that has outlasted its whole time limit,
which is longer than the 5 s. So `writable_for` goes on through a shorter stall. `Quiet::note` in crates/processing/sqljob/src/quiet.rs
can make up for that only if barriers come meanwhile, and adds the whole gap between two barriers to `quiet_for`.
"""
from lib_windows import *

cluster = sql_cluster("""CREATE SOURCE events (n INT, t TIMESTAMPTZ, WATERMARK FOR t AS t - INTERVAL '1 second')
        WITH (topic = 'events', timestamps = 'milliseconds', idle_after = '8 seconds');
    CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM events;""", "--partitions", "2", interval="300ms")
now, everything = lambda: int(time.time() * 1000), cluster.pids()
for sent in range(4, 24, 4):
    for partition in range(2):
        send(cluster, "events", partition, {"n": 1, "t": now()})
    last = time.time()
    cluster.covered("events", sent - 2)
    pause(everything)
    stalled, during = time.time(), now() + 100
    time.sleep(9 if CONTROL else 5.4)
    resume(everything)
    stalled = time.time() - stalled
    send(cluster, "events", 0, {"n": 1, "t": now()})
    time.sleep(2)
    send(cluster, "events", 1, {"n": 1, "t": during})
    quiet = time.time() - last - stalled
    assert quiet < 7, "this machine is too slow"
    cluster.covered("events", sent)
    if (total := cluster.sql("SELECT count FROM total")) != str(sent):
        break
verdict(total != str(sent), f"after a stall of {stalled:.1f} s, and {quiet:.1f} s of real quiet, {total} of {sent} records count. "
        f"Rejects: {cluster.sql('SELECT reason FROM rejects') or 'none'}")
