#!/usr/bin/env python3
"""Promise (docs/kafka.md, "Skipping lost records"): `log_gaps` in your own PostgreSQL gets a row for each partition that has lost records.
Steps: records are deleted before the job has read them, so it stops. The cluster is backed up and restored, and `weir skip-lost` lets it go on.
Control: the cluster is not restored.
Cause: the table's key is the epoch and the partition, which the restore's own row has. See journal/bugs/postgresql-did-not-list-skipped-records.md."""
from lib_clients import *
from lib_ledger import Ledger
from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition

postgres = Postgres()
c = Ledger(None, "--secure", "--connections", saved(postgres.toml, "toml"))
send = lambda: c.send("readings", [(1, {"meter": "no number"})] * 10, wait=False, partition=0)
send()
assert until(lambda: postgres.ask("SELECT count(*) FROM rejects") == [(10,)], 60)
pause(workers := c.pids(role="worker"))
time.sleep(2), send(), send()
tool = AdminClient(c.kafka_settings("admin"))
only(tool.alter_consumer_group_offsets([ConsumerGroupTopicPartitions("hold:job", [TopicPartition("readings", 0, 20)])]))
only(tool.delete_records([TopicPartition("readings", 0, 20)]))
for pid in workers:
    os.kill(pid, signal.SIGKILL)
assert until(lambda: "offset" in sentence(c), 60), sentence(c)
if not CONTROL:
    c.weir("backup", "--to", TMP + "/backup"), c.weir("down")
    original, c = c, folder("restored")
    command = Child([WEIR, "restore", "--from", TMP + "/backup", "--dir", c.dir, "--take-over", "--machines", "1", "--credentials", original.dir + "/credentials"])
    assert until(lambda: "offset" in sentence(c), 60), sentence(c)
c.weir("skip-lost", "readings")
assert until(lambda: postgres.ask("SELECT count(*) FROM rejects") == [(20,)], 60)
gaps = postgres.ask("SELECT first_offset, next_offset FROM log_gaps WHERE topic = 'readings' AND log_partition = 0")
verdict((10, 20) not in gaps, f"the job has skipped the offsets 10 to 19, and `log_gaps` has {gaps}")
