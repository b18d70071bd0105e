#!/usr/bin/env python3
"""Promise (docs/sql-jobs.md): a materialized view is what PostgreSQL would answer.
Steps: a source without a watermark gets a record of the last minute of the year 9999. A view that counts by minute has no answer.
Control: the record is a minute earlier.
Cause: the window's end lies beyond the times of services/dialect/src/time/calendar.rs."""
from lib_sqljobs import *

c = sql_cluster("""CREATE SOURCE s (t TIMESTAMPTZ) WITH (topic = 's');
CREATE MATERIALIZED VIEW v AS SELECT window_end, count(*) AS n FROM TUMBLE(s, t, INTERVAL '1 minute') GROUP BY window_end;""")
produce(c.kafka, "s", [(1, {"t": "2020-01-01T00:00:00Z"}), (1, {"t": f"9999-12-31T23:{58 if CONTROL else 59}:30Z"})])
c.covered("s", 2)
got = answer(c, "SELECT sum(n) FROM v")
verdict(got != "2", f"there are 2 records, and the view gives: {got}")
