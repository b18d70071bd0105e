#!/usr/bin/env python3
"""Expectation: a backup copies what it can, as it does beside a lost object of the log (docs/backups.md).
Steps: the bucket loses an object of a running job, before any backup has copied it. Two backups fail.
Control: the object stays.
Cause: a moment needs all files of its checkpoint, and nobody writes a lost one again."""
from lib_clients import *

s3 = S3()
c = sql_cluster("CREATE SOURCE s (n INT PRIMARY KEY, text TEXT) WITH (topic = 's'); CREATE MATERIALIZED VIEW v AS SELECT n, max(text) FROM s GROUP BY n;",
                "--connections", s3.connections("p"), machines=3, interval="1s")
produce(c.kafka, "s", ((n, {"n": n, "text": os.urandom(100).hex()}) for n in range(20_000)))
c.covered("s", 20_000)
assert commits(c)
largest = max(filter(os.path.isfile, s3.objects("p")), key=os.path.getsize)
assert os.path.getsize(largest) > 125_000, "nothing went to the bucket"
CONTROL or os.remove(largest)
tries = [c.weir("backup", "--to", TMP + "/backup", check=False) for _ in range(2) if commits(c)]
assert len(tries) == 2, sentence(c)
verdict(all(it.returncode for it in tries), said(tries[-1]))
