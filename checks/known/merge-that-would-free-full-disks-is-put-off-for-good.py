#!/usr/bin/env python3
"""Producers are refused for want of room. The operator gives a table a floor, to make some. The table's new copy would fit the
job's unused tenth four times, and would free three times what it takes, but it is never written, so producers stay refused for good. 2c403a07 went on.

Promise: a floor gives the disks their room back (docs/retention.md), and refused producers then go on (docs/runbook.md, "A full disk").
The manual says that a larger merge "is put off until there is room", but only that merge can make the room. The status does not name it.

Steps: three machines. A table takes a tenth of each disk, and the disks are just so full that producers are refused. The table gets
a floor that keeps a quarter of its rows: 2.5% of a disk, while the job's tenth is unused and the job has no backlog. With --control the
floor keeps a thirtieth, which is under a fortieth of what is stored.

Cause: with no room for input a merge may write only a fortieth of what is stored (`room_for_copies` in
crates/foundation/catalog/src/extents/room.rs, `check_room` in crates/services/ledger/src/maintenance/bounds.rs), however much it would
free. A run is rewritten whole or not at all, so each try ends the same way.
"""
from lib_disks import *

job = saved("job.sql", "CREATE SOURCE s (n BIGINT, pad TEXT, t BIGINT) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT n, pad, t FROM s;")
cluster = Cluster("123", "--job", job, "--interval", "1s", "--partitions", "1", "--workers", "1", "--retention", "3s", "--kept-changes", "3s", megabytes=4000).until_it_commits()
cluster.must("set", "recode_interval", "1s")
sender = Sender(cluster, "s")
assert sender.send(40_000, 2000, value=lambda n: {"t": int(time.time()) - n % 100 * 86400})
assert wait_for(lambda: cluster.one("SELECT count(*) FROM v") == sender.acked, 60)
time.sleep(15)  # Its changes expire, and are merged.
cluster.shrink(40)
time.sleep(12)
say("disks, in MiB:", cluster.shrink(77))
time.sleep(6)
say("in use, in percent:", cluster.used(), "\n" + cluster.summary())
assert not sender.send(1, patience=6), "the disks are not full"
say(cluster.must("table", "retain", "v", "--by", "t", "--for", "3days" if CONTROL else "25days", "--delete").strip())
began = now()
goes_on = sender.send(1, patience=60)
say("in use, in percent:", cluster.used(), "\n" + cluster.summary())
say(*(it for m in cluster.machines for it in cluster.log(m, "ledger", 50).splitlines() if "compaction" in it))
verdict(not goes_on, f"{now() - began:.0f} s after the floor, producers are " + ("served again" if goes_on else "still refused"))
