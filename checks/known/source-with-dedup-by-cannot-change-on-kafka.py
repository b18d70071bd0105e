#!/usr/bin/env python3
"""Promise (docs/sql-jobs.md, "Other changes"): an upgrade can add a column to a source.
Steps: a source with `dedup_by` reads Apache Kafka, and no id is used twice. An upgrade that adds a column is refused.
Control: the source has no `dedup_by`.
Cause: without append times, processing/sqljob/src/catch_up/admission.rs cannot show that a replay drops the same records."""
from lib_clients import *

job = lambda columns: f"""CREATE SOURCE sales ({columns}) WITH (topic = 'sales'{"" if CONTROL else ", dedup_by = 'id', dedup_for = '1 hour'"});
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM sales;"""
kafka = Kafka()
kafka.create("sales")
produce(kafka.kafka, "sales", [(n, {"id": n}) for n in range(10)])
c = sql_cluster(job("id INT"), "--connections", saved(kafka.toml, "toml"))
c.covered("sales", 10)
done = c.weir("upgrade", "--job", saved(job("id INT, note TEXT"), "sql"), check=False)
verdict(done.returncode != 0, said(done))
