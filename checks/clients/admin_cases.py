"""Admin clients that stay open. What keeps a delayed request from undoing a later one must not get in their way."""

# mypy: disable-error-code="untyped-decorator"

import asyncio

import aiokafka.admin
import confluent_kafka as ck
import kafka.admin
from aiokafka.admin.config_resource import ConfigResource as AioResource
from common import CASES, GO, KAFKA, NODE, case, same, sh
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewPartitions, NewTopic
from kafka_cases import BASE, LINES

RETENTIONS = [str(hours * 3_600_000) for hours in range(1, 11)]


@case
def confluent_python_admins_share_a_topic(t: str) -> None:
    def configure(admin: AdminClient, name: str, value: str) -> None:
        entry = ConfigEntry(name, value, incremental_operation=AlterConfigOpType.SET)
        resource = ConfigResource("topic", t, incremental_configs=[entry])
        admin.incremental_alter_configs([resource])[resource].result(20)

    old, other = AdminClient(BASE), AdminClient(BASE)
    old.create_topics([NewTopic(t, 1)], validate_only=True)[t].result(20)
    other.create_topics([NewTopic(t, 1)])[t].result(20)
    configure(other, "retention.bytes", "1000000")
    for _ in range(3):
        for value in RETENTIONS:
            configure(old, "retention.ms", value)
        old.create_partitions([NewPartitions(t, 3)])[t].result(20)
        old.delete_topics([t])[t].result(20)
        old.create_topics([NewTopic(t, 1)])[t].result(20)


@case
def confluent_python_empties_a_topic_that_it_made_again(t: str) -> None:
    admin = AdminClient(BASE)
    origin = 0
    for _ in range(3):
        admin.create_topics([NewTopic(t, 4)])[t].result(20)
        sh("kcat", "-b", KAFKA, "-P", "-t", t, stdin=LINES)
        answers = admin.delete_records([ck.TopicPartition(t, number, ck.OFFSET_END) for number in range(4)])
        ends = [answer.result(20).low_watermark for answer in answers.values()]
        same(sum(end - origin for end in ends), 100)
        origin = max(ends)
        admin.delete_topics([t])[t].result(20)


def make_again(admin: AdminClient, topic: str, partitions: int = 1) -> None:
    """With the 100 records of `LINES` in partition 0."""
    admin.delete_topics([topic])[topic].exception(20)
    admin.create_topics([NewTopic(topic, partitions)])[topic].result(20)
    sh("kcat", "-b", KAFKA, "-P", "-t", topic, "-p", "0", stdin=LINES)


@case
def confluent_python_consumers_outlive_their_topic(t: str) -> None:
    admin = AdminClient(BASE)
    make_again(admin, t)
    groups = [f"{t}-member", f"{t}-alone"]
    readers = [ck.Consumer({**BASE, "group.id": group, "auto.offset.reset": "earliest"}) for group in groups]
    readers[0].subscribe([t])
    readers[1].assign([ck.TopicPartition(t, 0)])
    same([len(reader.consume(60, 30)) for reader in readers], [60, 60])
    make_again(admin, t)
    for reader in readers:
        reader.close()
    for group in groups:
        successor = ck.Consumer({**BASE, "group.id": group, "auto.offset.reset": "earliest"})
        successor.assign([ck.TopicPartition(t, 0)])
        same([record.offset() for record in successor.consume(100, 30)], list(range(100, 200)))


@case
def confluent_python_reads_all_of_a_topic_that_was_made_again(t: str) -> None:
    admin, own = AdminClient(BASE), [ck.TopicPartition(t, 0)]
    reader = ck.Consumer({**BASE, "group.id": t, "auto.offset.reset": "earliest"})
    make_again(admin, t)
    reader.assign(own)
    for partitions in 1, 4, 1:
        same(len(reader.consume(100, 30)), 100)
        reader.pause(own)
        make_again(admin, t, partitions)
        reader.resume(own)
    same([record.offset() for record in reader.consume(100, 30)], list(range(300, 400)))


@case
def confluent_python_goes_on_or_seeks_in_a_topic_that_was_made_again(t: str) -> None:
    admin, own = AdminClient(BASE), [ck.TopicPartition(t, 0)]
    reader = ck.Consumer({**BASE, "group.id": t, "enable.auto.commit": False})
    make_again(admin, t)
    reader.assign([ck.TopicPartition(t, 0, 0)])
    same(len(reader.consume(100, 30)), 100)
    reader.pause(own)
    make_again(admin, t)
    reader.resume(own)
    same(len(reader.consume(100, 30)), 100)
    reader.unassign()
    make_again(admin, t)
    sh("kcat", "-b", KAFKA, "-P", "-t", t, "-p", "0", stdin=LINES)
    reader.assign([ck.TopicPartition(t, 0, 300)])
    same([record.offset() for record in reader.consume(100, 30)], list(range(300, 400)))


@case
def kafka_python_reads_all_of_a_topic_that_was_made_again(t: str) -> None:
    admin, reader = AdminClient(BASE), kafka.KafkaConsumer(bootstrap_servers=KAFKA, auto_offset_reset="earliest")
    reader.assign([kafka.TopicPartition(t, 0)])
    for origin in 0, 100, 200:
        make_again(admin, t)
        same([next(reader).offset for _ in range(100)], list(range(origin, origin + 100)))


@case
def kafka_python_admin(t: str) -> None:
    admin = kafka.admin.KafkaAdminClient(bootstrap_servers=KAFKA, client_id="tool")
    for _ in range(3):
        admin.create_topics([kafka.admin.NewTopic(t, 1, 1)])
        for value in RETENTIONS:
            admin.alter_configs([kafka.admin.ConfigResource("topic", t, {"retention.ms": value})])
        admin.delete_topics([t])


@case
def aiokafka_admin(t: str) -> None:
    async def main() -> None:
        admin = aiokafka.admin.AIOKafkaAdminClient(bootstrap_servers=KAFKA)
        await admin.start()
        for _ in range(3):
            same((await admin.create_topics([aiokafka.admin.NewTopic(t, 1, 1)])).topic_errors[0][1], 0)
            for value in RETENTIONS:
                answers = await admin.alter_configs([AioResource("topic", t, {"retention.ms": value})])
                same(answers[0].resources[0][0], 0)
            same((await admin.delete_topics([t])).topic_error_codes[0][1], 0)

    asyncio.run(asyncio.wait_for(main(), 60))


for name, program in ("kafkajs-admin", NODE), ("sarama-admin", GO):
    CASES[name] = lambda t, name=name, program=program: same(sh(*program, name, KAFKA, t).split(), ["done"])
