#!/usr/bin/env python3
"""Promise (docs/several-jobs.md, "Topics"): an added job cannot cause a producer to be refused.
Steps: the first job's upgrade to `repeats = 'allow'` stays staged, since a new view fails. A job that tolerates no repeats is added.
The row is corrected, and the upgrade switches. A producer that is not idempotent is still refused.
Control: the added job reads another topic.
Cause: foundation/catalog/src/log/rules.rs admits the job by the rules in force, and nothing checks again at the switch."""
from lib_jobs import *

job = lambda options, value: f"""CREATE SOURCE events (k INT PRIMARY KEY, n INT) WITH (topic = 'keys');
CREATE MATERIALIZED VIEW v AS SELECT k, {value} AS n FROM events;""" + counting("sales", options)
c = start(job("", "n"))
produce(c.kafka, "keys", [(1, {"k": 1, "n": 0})])
c.covered("keys", 1)
done = upgrade(c, None, job(", repeats = 'allow'", "6 / n"), check=False)
assert "division by zero" in said(done), said(done)
if (done := add(c, "side", counting("elsewhere" if CONTROL else "sales"), check=False)).returncode:
    assert "repeats" in said(done), said(done)
    verdict(False, said(done))
produce(c.kafka, "keys", [(1, {"k": 1, "n": 2})])
assert until(lambda: c.sql("SELECT n FROM v") == "3", 30)
time.sleep(5)
sender = Sender(c)
sender.send("sales", 1, {"n": 1}), sender.flush()
verdict(sender.failed, f"after the switch, the producer gets {sender.failed[0][1].name() if sender.failed else 'its acknowledgement'}")
