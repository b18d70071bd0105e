#!/usr/bin/env python3
"""Two answers are wrong where a job reads Apache Kafka and Weir's own log has a topic of the same name, as every billing cluster
has that an older release made.
1. `weir restore` still says of the empty namesake "sales 0 ... Have the producers send again what lay at or after those offsets". Producers who
   obey send all of Kafka's topic again, and the job counts it twice. (With --advice the verdict is about this.)
2. Once the namesake is deleted, which the journal gives as the cure, `weir.wait_for` under `SET weir.epoch` calls every counted record lost (72000).

Promise: 72000 means that a restore has lost the record, or the job has skipped it. See also ledger.md ("These rows are about Weir's
own log. They do not apply to a topic of the same name in Apache Kafka").
Steps: five records, a backup, a restore. An epoch is named, the namesake is deleted, and a client checks that the named epoch covers a record.
With --control Weir's own topic has another name.
Cause: crates/services/sql/src/source/waiting.rs `is_about_input` takes any coverage but `Everything` for "the job has read this topic here".
A deleted topic has `None`, and a recreated one `Namesake`, while earlier epochs keep its rows of `log_gaps` (`keep_gaps_of`). The advice of the restore is
left out only for a cluster that has no topics at all."""
from lib_clients import *
import tomllib

NAME, kafka = "other" if CONTROL else "sales", Kafka()
kafka.create("sales")
c = sql_cluster("""CREATE SOURCE sales (id BIGINT) WITH (topic = 'sales');
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n FROM sales;""", "--connections", saved(kafka.toml, "toml"))
port = lambda: tomllib.load(open(c.dir + "/cluster.toml", "rb"))["machine"][0]["ports"]["kafka"]
connect = lambda: AdminClient({"bootstrap.servers": f"127.0.0.1:{port()}", "log_level": 0})
assert commits(c)
only((own := connect()).create_topics([NewTopic(NAME, 1, 1)]))
produce(kafka.kafka, "sales", [(1, {"id": 1})] * 5)
c.sql("SELECT weir.wait_for('sales', 0, 4)")
c.weir("backup", "--to", TMP + "/backup")
c.weir("down")
c, done = restore(TMP + "/backup", "--take-over", "--machines", "1")
assert done.returncode == 0 and commits(c), said(done)
advice = said(done).split(" The cluster in")[0]
if "--advice" in sys.argv:
    verdict("sales 0" in advice and "send again" in advice and "Apache Kafka" not in advice, advice)
c.weir("epoch", "keep", "closed")
check = "SET weir.epoch = 'closed'; SELECT weir.wait_for('sales', 0, 4)"
c.sql(check)
only((own := connect()).delete_topics([NAME]))
assert commits(c) and c.sql("SET weir.epoch = 'closed'; SELECT n FROM total").endswith("5")
try:
    error = c.sql(check) and None
except RuntimeError as refusal:
    error = " ".join(str(refusal).split())
verdict(bool(error), f"the named epoch counts all five records, and weir.wait_for {error or 'returns'}")
