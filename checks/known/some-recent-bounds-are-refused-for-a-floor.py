#!/usr/bin/env python3
"""Promise (docs/retention.md, "What readers see"): a condition that leaves out every time below the floor gets the whole answer.
Steps: the floor is 7 days back. Queries name only times 3 days back or later, and get 72000.
Control: there is no floor.
Cause: services/sql/src/source/expired_rows follows no bound through unnest, ARRAY(...) or coalesce, which FULL JOIN USING makes too,
and does not know that array_agg ignores the rows that its FILTER leaves out."""
from lib_floors import *

recent = day(3)
queries = [
    f"SELECT sum(wh) FROM daily WHERE day IN (SELECT unnest(ARRAY[{recent}, {day(2)}]))",
    f"SELECT sum(wh) FROM daily WHERE day = ANY (ARRAY(SELECT day FROM days WHERE day >= {recent}))",
    f"SELECT sum(wh) FROM daily WHERE day >= coalesce({recent}, day)",
    f"SELECT day, wh FROM days FULL JOIN daily USING (day) WHERE day >= {recent}",
    f"SELECT array_agg(wh ORDER BY day) FILTER (WHERE day >= {recent}) FROM daily",
]
refused = sum(got != whole for got, whole in answers(queries))
verdict(refused > 0, f"{refused} of {len(queries)} queries with a recent bound were refused or wrong")
