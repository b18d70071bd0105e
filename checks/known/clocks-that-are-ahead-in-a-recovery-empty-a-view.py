#!/usr/bin/env python3
"""Promise (docs/guarantees.md, "The faults"): when clocks jump, nothing expires sooner.
Steps: a view counts the logins of the last hour. The cluster is started with its clock a day ahead, and then with the right time again.
Control: the clock is a second ahead. Needs faketime.
Cause: `now()` never goes back (processing/sqljob/src/clocks.rs), and a job that recovers has no earlier time to hold the voters' against."""
from lib_windows import *

c = sql_cluster("""CREATE SOURCE logins (t TIMESTAMPTZ) WITH (topic = 'logins', timestamps = 'seconds');
CREATE MATERIALIZED VIEW last_hour AS SELECT count(*) AS n FROM logins WHERE t > now() - INTERVAL '1 hour';""", "--partitions", "1")
send(c, "logins", 0, {"t": int(time.time())})
until("the login", lambda: answer(c, "SELECT n FROM last_hour") == "1")
library = subprocess.run(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], capture_output=True, text=True, check=True).stdout.strip()
ahead = {**c.env, "LD_PRELOAD": library, "FAKETIME": "+1" if CONTROL else "+1d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
for c.env in (ahead, c.env):
    c.weir("down"), c.weir("up")
    some_epochs(c)
count = answer(c, "SELECT n FROM last_hour")
verdict(count != "1", f"with the clock right again, the view counts {count} of 1 logins")
