"""What the scripts about upgrades share. WEIR_020 is the `weir` of 0.2.0."""
from lib_outside import *
import itertools, lib

NEW, OLD, numbers = lib.WEIR, os.environ.get("WEIR_020", "weir-0.2.0"), itertools.count()
sql_file = lambda text: write(f"job{next(numbers)}.sql", text)


def install(program):
    lib.WEIR = TMP + "/weir"
    os.rename(shutil.copy(program, TMP + "/weir.new"), lib.WEIR)


def start(statements, kafka=None, *options, old=False):
    if old:
        install(OLD)
    outside = ["--connections", write("kafka.toml", kafka.toml)] if kafka else []
    return Cluster("--machines", "1", "--interval", "500ms", "--job", sql_file(statements), *outside, *options)


def upgrade_weir(c, raised=True):
    """As changing.md says."""
    install(NEW)
    c.weir("restart")
    if raised:
        c.weir("raise-version")
    assert until(lambda: commits(c, 60, 12), 90)


def change(c, statements, *drops):
    """Gives the words of a refusal, or None."""
    done = c.weir("upgrade", "--job", sql_file(statements), *(w for drop in drops for w in ("--drop", drop)), check=False)
    return " ".join(done.stderr.split()) if done.returncode else None


def answer(c, query, patience=30):
    """The rows, or the error. Waits while a view catches up."""
    end = time.time() + patience
    while True:
        try:
            return " ".join(c.sql(query).split())
        except RuntimeError as error:
            if not any(it in str(error) for it in ("catching up", "does not exist")) or time.time() > end:
                return " ".join(str(error).split())
        time.sleep(0.3)


def put(place, topic, records):
    from confluent_kafka import Producer
    send(None, topic, records, Producer({"bootstrap.servers": place.kafka, "log_level": 0, "enable.idempotence": True, "queue.buffering.max.messages": 0}))


def admin(place):
    from confluent_kafka.admin import AdminClient
    place.admin = AdminClient({"bootstrap.servers": place.kafka, "log_level": 0})
    return place.admin


def create(place, topic, partitions, config={}):
    admin(place)
    Kafka.create(place, topic, partitions, config, -1)


def expire(place, topic, partition, offset):
    from confluent_kafka import TopicPartition
    [it.result() for it in admin(place).delete_records([TopicPartition(topic, partition, offset)]).values()]
