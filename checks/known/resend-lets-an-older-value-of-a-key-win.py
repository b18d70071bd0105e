#!/usr/bin/env python3
"""Promise (docs/sql-jobs.md, "A primary key in several partitions"): a record replaces those that were acknowledged before it was sent.
Steps: after a backup, 20 rows get the values 1 and then 2, in different partitions, and the later records have older timestamps.
The backup is restored, and the program of docs/mistakes.md sends the records again.
Control: the timestamps are in order.
Cause: that program orders partitions by their records' timestamps, since Kafka's protocol gives it no other order."""
from lib_jobs import *
import re

program = saved(re.search(r"```python\n(.*?)```", open("docs/mistakes.md").read(), re.S)[1], "py")
c = start("CREATE SOURCE rates (k INT PRIMARY KEY, v INT) WITH (topic = 'rates'); CREATE MATERIALIZED VIEW latest AS SELECT k, v FROM rates;", partitions=2)
c.weir("backup", "--to", TMP + "/backup")
producer = Sender(c, {"enable.idempotence": True})
for value in (1, 2):
    for k in range(20):
        producer.send("rates", k, {"k": k, "v": value}, partition=value - 1, timestamp=int(time.time() - (0 if CONTROL else 60 * value)) * 1000)
    producer.flush()
    time.sleep(1.5)
c.covered("rates", 40)
assert not producer.failed and c.sql("SELECT count(*) FROM latest WHERE v = 2") == "20"
new, done = restore(TMP + "/backup")
assert done.returncode == 0, said(done)
resent = subprocess.run([sys.executable, program, c.kafka, new.kafka, "rates", "0", "0"], capture_output=True, text=True, timeout=90)
assert resent.returncode == 0 and until(lambda: new.sql("SELECT count(*) FROM log.rates") == "40", 30), said(resent)
older = new.sql("SELECT count(*) FROM latest WHERE v <> 2")
verdict(older != "0", f"all 40 records were sent again, and {older} of 20 rows have the older value")
