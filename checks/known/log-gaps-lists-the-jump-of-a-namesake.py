#!/usr/bin/env python3
"""Promise (docs/ledger.md, "After a restore"): to count the records that an epoch covers, subtract the gaps below its offsets.
Steps: a job counts a topic of Apache Kafka, and Weir's own log has an empty topic of that name. After a restore, the gaps cover all records.
Control: the topic in Weir's log has another name.
Cause: see journal/bugs/wait-for-took-kafkas-topic-for-its-namesake.md."""
from lib_clients import *
from lib_jobs import counting
import tomllib

kafka = Kafka()
kafka.create("sales")
produce(kafka.kafka, "sales", [(n, {"n": n}) for n in range(100)])
c = sql_cluster(counting("sales"), "--connections", saved(kafka.toml, "toml"))
c.kafka = f"127.0.0.1:{tomllib.load(open(c.dir + '/cluster.toml', 'rb'))['machine'][0]['ports']['kafka']}"
create(c, "other" if CONTROL else "sales")
c.covered("sales", 100)
c.weir("backup", "--to", TMP + "/backup")
c.weir("down")
c, done = restore(TMP + "/backup", "--take-over", "--machines", "1")
assert done.returncode == 0 and commits(c) and c.sql("SELECT n FROM sales_count") == "100", said(done)
gaps = c.sql("SELECT coalesce(sum(least(next_offset, 100) - first_offset), 0) FROM log_gaps WHERE topic = 'sales' AND first_offset < 100")
verdict(gaps != "0", f"the job has counted all 100 records, and `log_gaps` has {gaps} of their offsets")
