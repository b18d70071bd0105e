#!/usr/bin/env python3
"""Promise (docs/topics.md): MirrorMaker can copy and change a topic's settings.
Steps: MirrorMaker 2 copies a topic from Apache Kafka. The source gets `message.timestamp.before.max.ms`, and loses its limit of 100 kB.
The mirror keeps that limit, and so deletes what the source keeps.
Control: only the limit changes.
Cause: services/log/src/api/options.rs takes only Kafka's default for that setting, so the whole change is refused."""
from lib_clients import *
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

kafka, c = Kafka(), Cluster("--machines", "1", "--workers", "0")
kafka.create("sales", config={"retention.bytes": 100_000})
produce(kafka.kafka, "sales", [(0, {"n": 0})])
factors = ["", "checkpoints.topic.", "heartbeats.topic.", "offset-syncs.topic.", "offset.storage.", "status.storage.", "config.storage."]
settings = (f"clusters=a,b\na.bootstrap.servers={kafka.kafka}\nb.bootstrap.servers={c.kafka}\na->b.enabled=true\na->b.topics=sales\n"
            "emit.heartbeats.enabled=false\nemit.checkpoints.enabled=false\nsync.topic.configs.interval.seconds=2\n"
            "offset.storage.partitions=1\nstatus.storage.partitions=1\n" + "".join(f"{it}replication.factor=1\n" for it in factors))
Child([*JAVA, "org.apache.kafka.connect.mirror.MirrorMaker", saved(settings, "properties")], cwd=TMP, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert until(lambda: c.read("a.sales"), 90, 1), "MirrorMaker did not start"
kept = lambda: only(admin(c).describe_configs([ConfigResource("topic", "a.sales")]))["retention.bytes"].value
assert kept() == "100000"
changes = {"retention.bytes": "-1", **({} if CONTROL else {"message.timestamp.before.max.ms": "86400000"})}
entries = [ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET) for name, value in changes.items()]
only(kafka.admin.incremental_alter_configs([ConfigResource("topic", "sales", incremental_configs=entries)]))
until(lambda: kept() == "-1", 20, 1)
verdict(kept() != "-1", f"the source has retention.bytes=-1, and the mirror has {kept()}")
