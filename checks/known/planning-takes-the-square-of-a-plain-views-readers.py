#!/usr/bin/env python3
"""A plain view with 200 readers of different columns gets a WHERE. No record has expired. `weir upgrade --check` takes about 40 s, and 0.5 s in 0.2.0.
Control: the plain view gains a column instead."""
from lib_sqljobs import *
COUNT = int(os.environ.get("READERS", 200))
sums = ", ".join(f"sum(qty * cents + {i}) AS a{i}" for i in range(16))
readers = "".join(f"CREATE MATERIALIZED VIEW v{i} AS SELECT customer, a{a}, a{b}, a{c} FROM totals;\n"
                  for i, (a, b, c) in zip(range(COUNT), itertools.combinations(range(16), 3)))
job = lambda more="", where="": f"""CREATE SOURCE sales (customer INT, qty INT, cents INT) WITH (topic = 'sales');
CREATE VIEW totals AS SELECT customer, {sums}{more} FROM sales {where} GROUP BY customer;\n""" + readers
c = sql_cluster(job(), interval="2s")
produce(c.kafka, "sales", [(1, dict(customer=1, qty=1, cents=10))]), c.covered("sales", 1)


def seconds(statements):
    began = time.time()
    c.weir("upgrade", "--check", "--job", saved(statements))
    return time.time() - began


same, changed = seconds(job()), seconds(job(more=", count(*) AS n") if CONTROL else job(where="WHERE qty > 0"))
verdict(changed > 8 * same, f"the check took {changed:.1f} s, and {same:.1f} s for the same file")
