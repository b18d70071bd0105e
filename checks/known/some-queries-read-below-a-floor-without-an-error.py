#!/usr/bin/env python3
"""Promise (docs/retention.md, "What readers see"): a query with a condition on a floor's column gets the whole answer or 72000.
Steps: queries name a time below the floor beside EXCEPT or INTERSECT, above a ROLLUP, or outside a LATERAL subquery. They get short answers.
Control: there is no floor.
Cause: services/sql/src/source/expired_rows takes a grouping for no test of the column, and follows no value out of a subquery that runs for each row."""
from lib_floors import *

old = day(16)
queries = [
    f"SELECT day FROM days WHERE day >= {old} EXCEPT SELECT day FROM daily",
    f"SELECT day FROM days WHERE day >= {old} INTERSECT SELECT day FROM daily",
    f"SELECT day, sum(wh) FROM daily GROUP BY ROLLUP (day) HAVING day >= {day(3)} OR day IS NULL",
    f"SELECT meter, day FROM meters m, LATERAL (SELECT day FROM daily d WHERE d.meter = m.meter ORDER BY day DESC LIMIT 1) last WHERE day >= {old}",
]
wrong = sum(got != whole and not got.startswith("72000") for got, whole in answers(queries))
verdict(wrong > 0, f"{wrong} of {len(queries)} queries gave another answer than before the floor, and no error")
