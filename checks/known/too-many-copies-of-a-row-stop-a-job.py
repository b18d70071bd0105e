#!/usr/bin/env python3
"""Promise: a view that fails does not stop its job.
Steps: one view joins 600 equal rows with themselves seven times, which gives over 2^63 copies. The job's other view stands still.
Control: there are 6 rows.
Cause: the product of two weights overflows in processing/views/src/operators/join.rs."""
from lib_sqljobs import *

rows = 6 if CONTROL else 600
c = sql_cluster("""CREATE SOURCE s (i INT) WITH (topic = 's');
CREATE MATERIALIZED VIEW other AS SELECT count(*) AS n FROM s;
CREATE MATERIALIZED VIEW huge AS SELECT count(*) AS n FROM s a, s b, s c, s d, s e, s f, s g;""")
produce(c.kafka, "s", [(1, {"i": 1})] * rows)
is_counted = any(time.sleep(1) or answer(c, "SELECT n FROM other") == str(rows) for _ in range(30))
verdict(not is_counted, f"the other view counts {answer(c, 'SELECT n FROM other')} of {rows} rows")
