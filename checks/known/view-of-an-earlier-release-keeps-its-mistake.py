#!/usr/bin/env python3
"""Promise (docs/sql-jobs.md): the pattern of `regexp_extract` means what it does in Java.
Steps: 2c403a07, which takes a lazy repeat for a greedy one, plans a view. The cluster is upgraded and raised, and a new record comes.
Control: this release plans the view.
Cause: a running view keeps its plan. See journal/outdated-plans.md."""
from lib_clients import *

install(NEW if CONTROL else former_release())
c = sql_cluster("""CREATE SOURCE s (url TEXT) WITH (topic = 's');
CREATE MATERIALIZED VIEW v AS SELECT regexp_extract(url, 'id=(.*?)&', 1) AS id FROM s;""")
assert commits(c)
if not CONTROL:
    install(NEW)
    c.weir("restart"), c.weir("raise-version")
produce(c.kafka, "s", [(1, {"url": "id=7&ref=mail&"})])
c.covered("s", 1)
got = c.sql("SELECT id FROM v")
verdict(got != "7", f"Java gives 7, and the view has {got}")
