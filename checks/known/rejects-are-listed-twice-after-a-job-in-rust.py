"""Promise: sql-jobs.md: "A source that comes back as it was lists no record twice".
Steps: a job in SQL lists ten rejects, a job in Rust takes over, and the first comes back.
Cause: what has been listed is noted in a state that the job in Rust drops.
Control: the job in between is in SQL too."""
from lib_sqljobs import *
import re
text = lambda topic: saved(f"CREATE SOURCE m (change INT) WITH (topic='{topic}'); CREATE MATERIALIZED VIEW v AS SELECT sum(change) n FROM m")
c = Cluster("--machines", "1", "--interval", "300ms", "--job", text("movements"))
produce(c.kafka, "movements", [(i, dict(id=str(i), item="a", change=1 if i % 10 else "x")) for i in range(100)])
c.covered("movements", 100)
for program in text("other") if CONTROL else job("weir-stock"), text("movements"):
    drops = []
    while (done := c.weir("upgrade", "--job", program, *(w for it in drops for w in ("--drop", it)), check=False)).returncode:
        assert (advised := set(re.findall(r"--drop '([^']*)'", done.stderr)) - set(drops)), done.stderr
        drops += advised
time.sleep(2)
assert answer(c, "SELECT n FROM v") == "90"
got = c.sql("SELECT count(*), count(DISTINCT log_partition * 1000 + log_offset) FROM rejects")
verdict(got != "10|10", f"rows|records in rejects: {got}")
