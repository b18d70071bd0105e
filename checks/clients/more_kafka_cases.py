"""Further cases for the log: Connect in distributed mode, a group with members, and what is refused."""

import json
import socket
import subprocess
import urllib.request
from pathlib import Path

import confluent_kafka as ck
from common import JAVA, KAFKA, case, has, same
from kafka_cases import BASE, LINES, VALUES, create, daemon, fill, groups, read


def connect_worker(group):
    """The command of a new worker, and the address of its API."""
    with socket.create_server(("127.0.0.1", 0)) as unused:
        url = f"http://127.0.0.1:{unused.getsockname()[1]}"
    Path("worker.properties").write_text(
        f"bootstrap.servers={KAFKA}\ngroup.id={group}\nlisteners={url}\nplugin.discovery=service_load\n"
        + "".join(f"{part}.storage.topic={group}-{part}\n" for part in ("config", "offset", "status"))
        + "".join(f"{part}.converter=org.apache.kafka.connect.storage.StringConverter\n" for part in ("key", "value"))
    )
    return [*JAVA, "org.apache.kafka.connect.cli.ConnectDistributed", "worker.properties"], url


@case
def connect_distributed_carries_on_with_another_worker(t):
    create(t)
    Path("file.txt").write_text(LINES)
    command, url = connect_worker(t)
    config = json.dumps({"connector.class": "FileStreamSource", "file": "file.txt", "topic": t}).encode()
    put = urllib.request.Request(
        f"{url}/connectors/{t}/config", config, {"Content-Type": "application/json"}, method="PUT"
    )
    first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    daemon(["sleep", "60"], lambda: direct.open(put, timeout=20) and same(read(t), VALUES))
    first.terminate()
    first.wait()

    # The second finds the connector, and how far it has read, in the compacted topics.
    Path("file.txt").write_text(LINES + "w\n")
    daemon(connect_worker(t)[0], lambda: same(read(t), [*VALUES, "w"]))


@case
def tools_groups_describe_members(t):
    fill(t)
    consumer = ck.Consumer({**BASE, "group.id": t, "group.instance.id": "one", "auto.offset.reset": "earliest"})
    consumer.subscribe([t])
    same(len(consumer.consume(100, 30)), 100)
    has(groups("--describe", "--members", "--group", t), r"\sone\s+rdkafka\s+3\s")


@case
def confluent_python_is_refused_at_once(t):
    try:
        ck.Producer({**BASE, "transactional.id": t}).init_transactions(60)
        raise AssertionError("a transaction has begun")
    except ck.KafkaException as error:
        has(str(error), "leave transactional.id unset")
    consumer = ck.Consumer({**BASE, "group.id": t, "group.protocol": "consumer"})
    consumer.subscribe(["readings"])
    has(str(consumer.poll(60).error()), "version not supported")
