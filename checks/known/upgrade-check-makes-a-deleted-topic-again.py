#!/usr/bin/env python3
"""Promises: P61 and P58 (`--check` or a refusal changes nothing), and with them N5 (a topic that does not exist takes no writes).
Steps: an upgrade drops the source `movements`, and the operator deletes that topic. `weir upgrade --check` of the old program then says
"Nothing was changed", but has made the topic again, so forgotten producers get records acknowledged that no job reads. With --control the
program that runs is checked.
Cause (read): `check_fit` (engine/src/stored/mod.rs) asks a returning source where it begins with `start()`, which creates and holds the topic."""
from lib_operator import *
from confluent_kafka.admin import AdminClient

c = Cluster("--machines", "1", "--partitions", "2", "--interval", "500ms", "--job", job("weir-stock"))
upgrade(c, job("weir-usage"))
time.sleep(8)
admin = AdminClient({"bootstrap.servers": c.kafka, "log_level": 0})
admin.delete_topics(["movements"])["movements"].result()
assert "movements" not in admin.list_topics(timeout=10).topics
done = c.weir("upgrade", "--check", "--job", job("weir-usage" if "--control" in sys.argv else "weir-stock"), check=False)
drops = [word for drop in set(re.findall(r"--drop '(.+?)'`", done.stderr)) for word in ("--drop", drop)]
done = c.weir(*done.args[1:-2], *drops, check=False)
assert "nothing was changed" in (done.stdout + done.stderr).lower(), done.stderr
is_back = "movements" in admin.list_topics(timeout=10).topics
verdict(is_back, "after a check that changed nothing, the deleted topic is " + ("back" if is_back else "still gone"))
