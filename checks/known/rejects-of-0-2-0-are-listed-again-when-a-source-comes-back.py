#!/usr/bin/env python3
"""Promise: sql-jobs.md: "A source that comes back as it was lists no record twice". 0.2.0 has listed 100 rejects. After `weir raise-version`
the source is changed, and changed back. WEIR_020 is the `weir` of 0.2.0. Control: this release has listed them."""
from lib_sqljobs import *
import lib
job = lambda kind: f"CREATE SOURCE sales (cents {kind}) WITH (topic = 'sales'); CREATE MATERIALIZED VIEW n AS SELECT count(*) AS n FROM sales;"
new = lib.WEIR
lib.WEIR = new if CONTROL else os.environ.get("WEIR_020", "weir-0.2.0")
c = sql_cluster(job("INT"))
produce(c.kafka, "sales", [(i, dict(cents="x")) for i in range(100)]), c.covered("sales", 100)
c.weir("down")
lib.WEIR = new
c.weir("up"), c.look(), c.weir("raise-version")
counts = []
for kind in "BIGINT", "INT":
    assert change_job(c, job(kind)) is None
    time.sleep(4)
    counts.append(answer(c, "SELECT count(*) FROM rejects"))
assert counts[0] == "200", counts
verdict(counts[1] != "200", f"going back took rejects from {counts[0]} to {counts[1]} rows")
