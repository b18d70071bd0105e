#!/usr/bin/env python3
"""Promise (docs/ledger.md): a dump of the ledger by pg_dump loads into PostgreSQL.
Steps: a view has a column `xmin`. The ledger is dumped, and the dump is loaded.
Control: the column has another name.
Cause: the dump describes a view as a table, and PostgreSQL reserves that name in each table."""
from lib_clients import *

postgres = Postgres()
c = sql_cluster(f"""CREATE SOURCE s (x INT) WITH (topic = 's');
CREATE MATERIALIZED VIEW v AS SELECT min(x) AS {"lowest" if CONTROL else "xmin"} FROM s;""")
assert commits(c)
subprocess.run([postgres.programs + "/pg_dump", "-f", TMP + "/dump", f"postgresql://weir@{c.ledger}/weir"], check=True)
done = subprocess.run(["psql", "-q", "-v", "ON_ERROR_STOP=1", "-f", TMP + "/dump", f"postgresql://postgres@127.0.0.1:{postgres.port}/weir"],
                      capture_output=True, text=True)
verdict(done.returncode != 0, done.stderr.strip() or "the dump has loaded")
