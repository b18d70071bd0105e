"""A job whose view `daily` has a row a day for 21 days, and a floor of 7 days. With --control it has no floor."""
from lib_ledger import *

today = int(time.time()) // 86400 * 86400
day = lambda back: f"DATE '{rfc3339(today - 86400 * back)[:10]}'"


def answers(queries):
    """For each query, its answer now, and that at a named epoch from before the floor."""
    cluster = Ledger("""CREATE SOURCE readings (meter BIGINT, t TIMESTAMPTZ, wh BIGINT) WITH (topic = 'readings');
        CREATE MATERIALIZED VIEW daily AS SELECT meter, t::date AS day, sum(wh) AS wh FROM readings GROUP BY meter, t::date;
        CREATE MATERIALIZED VIEW days AS SELECT t::date AS day, count(*) AS readings FROM readings GROUP BY t::date;
        CREATE MATERIALIZED VIEW meters AS SELECT meter, count(*) AS readings FROM readings GROUP BY meter;""")
    # Meter 1 has reported for 21 days, and meter 2 stopped 12 days ago.
    cluster.send("readings", [(meter, dict(meter=meter, t=rfc3339(today - 86400 * back), wh=1))
                              for meter, last in ((1, 0), (2, 12)) for back in range(last, 21)])
    cluster.weir("epoch", "keep", "whole")
    if not CONTROL:
        cluster.weir("table", "retain", "daily", "--by", "day", "--for", "7days", "--delete")
    cluster.next_epochs()
    now, before = cluster.connect(), cluster.connect()
    before.execute("SET weir.epoch = 'whole'")
    show = lambda rows: rows if isinstance(rows, str) else f"{len(rows)} rows: " + "; ".join(sorted(" ".join(map(str, row)) for row in rows))
    for query in queries:
        got, whole = show(ask(now, query)), show(before.execute(query).fetchall())
        print(f"{query}\n    whole: {whole[:110]}\n    now:   {got[:110]}")
        yield got, whole
