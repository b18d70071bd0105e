#!/usr/bin/env python3
"""On disks so full that producers are refused, but with most of the job's tenth free, a machine that is away for a moment leaves the cluster
"not whole" for good, though all that it missed was a few commits of one row. The status gives no cause. So `weir restart` never gets past the first zone. 2c403a07 went on.

Promise: afterwards no copy is missing (docs/guarantees.md, 9), and the status's "survives the loss of any one zone". The runbook says
only that the repairs of a lost machine wait for room.

Steps: three machines, whose disks are 79% full. The job commits a small view. `weir restart` is run. With --control they are 70% full.

Cause: `claim_repairs` (crates/foundation/store/src/server/repair.rs) offers no spare byte once a quarter of the job's tenth is in use, and
`is_worth` (crates/foundation/catalog/src/extents/repair.rs) then refuses even the smallest extent, also for a store that would have got
that very copy had it been up. The job's own writes of the same size are still taken.
"""
from lib_disks import *
from confluent_kafka.admin import AdminClient, NewTopic

job = saved("job.sql", """CREATE SOURCE dates (t TIMESTAMPTZ) WITH (topic = 'dates', timestamps = 'seconds');
    CREATE MATERIALIZED VIEW coming AS SELECT count(*) AS n FROM dates WHERE t > now();""")
cluster = Cluster("123", "--job", job, "--interval", "1s", "--partitions", "1", "--workers", "1", megabytes=100_000).until_it_commits()
assert Sender(cluster, "dates").send(600, value=lambda n: {"t": int(time.time()) + n})
assert wait_for(cluster.is_whole, 60), cluster.summary()
admin = AdminClient({"bootstrap.servers": cluster.kafka, "log_level": 0})
admin.create_topics([NewTopic("bulk", 1, 3)])["bulk"].result(30)
bulk = Sender(cluster, "bulk").producer
[bulk.produce("bulk", os.urandom(100_000)) for _ in range(2000)]
assert bulk.flush(30) == 0, cluster.summary()
time.sleep(3)
say("disks, in MiB:", cluster.shrink(70 if CONTROL else 79))
assert wait_for(cluster.is_whole, 30) and cluster.commits_in(4) > 1, cluster.summary()
say("in use, in percent:", cluster.used(), "\n" + cluster.summary())
code, said = cluster.weir("restart", "--timeout", "45s")
say(said[-600:], "\nin use, in percent:", cluster.used(), "\n" + cluster.summary())
verdict(code != 0, "the restart " + ("is over" if code == 0 else "has not ended in 45 s"))
