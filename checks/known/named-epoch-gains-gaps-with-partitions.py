#!/usr/bin/env python3
"""R15 again: after a restore, a named epoch's `log_gaps` gains rows when a topic gets more partitions. --control adds none."""
from lib_rollbacks import *
c = Cluster("--machines", "1", "--workers", "1", "--partitions", "1", "--interval", "500ms"); a = admin(c)
a.create_topics([NewTopic("t", 1, 1)])["t"].result()
c.weir("down"); c.weir("reincarnate"); c.weir("up"); assert commits(c, 30); c.weir("epoch", "keep", "month")
rows = lambda: c.sql("SET weir.epoch = 'month'; SELECT * FROM log_gaps WHERE topic = 't'").splitlines()[1:]
before, a = rows(), admin(c)
if not CONTROL: a.create_partitions([NewPartitions("t", 3)])["t"].result()
c.weir("down"); c.weir("up"); after = rows()
verdict(before != after, f"{before}, and then {after}")
