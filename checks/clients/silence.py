#!/usr/bin/env python3
"""Untuned producers write through HAProxy, set up as in deploy/haproxy.cfg, while each broker in turn falls silent.

It prints each client's longest wait in each silence, and fails as resets.py does. It then holds up requests in the proxy,
and fails if one of them undoes a later change. Run checks/clients/install first."""

import argparse
import contextlib
import itertools
import os
import re
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from pauses import pause
from resets import HOST, WEIR, Record, judge, read_status, run, temporary_cluster

HERE, CACHE = Path(__file__).resolve().parent, Path.home() / ".cache/weir-clients"
CLIENTS: dict[str, list[Any]] = {
    "librdkafka": [sys.executable, __file__, "--produce"],
    "java": [
        "java",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
        "-cp",
        f"{CACHE}/java/lib/*",
        HERE / "steady/Steady.java",
    ],
    "kafkajs": ["node", HERE / "steady/steady.js"],
}
MACHINES, WARM_UP, CALM = 3, 15, 25


def produce(brokers: str, client_id: str, seconds: str) -> None:
    """Like the other two clients, it prints each record's value, its partition, and when it was sent and acknowledged."""
    producer = Producer(
        {"bootstrap.servers": brokers, "client.id": client_id, "enable.idempotence": True, "log_level": 0}
    )
    end = time.time() + int(seconds)
    for number in itertools.takewhile(lambda _: time.time() < end, itertools.count()):

        def note(error: Any, it: Any, sent: int = time.time_ns() // 10**6) -> None:
            print(error or f"{it.value().decode()} {it.partition()} {sent} {time.time_ns() // 10**6}")

        producer.produce("marks", f'{{"id":"librdkafka-{number}"}}', partition=number % 6, on_delivery=note)
        producer.poll(0)
        time.sleep(0.05)
    producer.flush()


def free_port() -> int:
    with socket.create_server((HOST, 0)) as server:
        return int(server.getsockname()[1])


@contextlib.contextmanager
def proxied(folder: Path) -> Iterator[tuple[subprocess.Popen[bytes], list[int]]]:
    """Restarts the cluster with advertised addresses, and gives HAProxy and its ports."""
    run(WEIR, "down", "--dir", folder)
    head, *machines = (folder / "cluster.toml").read_text().split("[[machine]]\n")
    ports, setup = (
        [free_port() for _ in machines],
        (HERE / "../../deploy/haproxy.cfg").read_text().split("listen m1")[0],
    )
    for port, machine in zip(ports, machines, strict=True):
        own = dict(re.findall(r"(kafka|console) = (\d+)", machine))
        head += f'[[machine]]\nadvertised = "{HOST}:{port}"\n{machine}'
        setup += f"listen {port}\n bind {HOST}:{port}\n server broker {HOST}:{own['kafka']} port {own['console']}\n"
    (folder / "cluster.toml").write_text(head)
    (folder.parent / "haproxy.cfg").write_text(setup)
    run(WEIR, "up", "--dir", folder)
    with subprocess.Popen(["haproxy", "-db", "-q", "-f", folder.parent / "haproxy.cfg"]) as proxy:
        try:
            time.sleep(2)
            yield proxy, ports
        finally:
            proxy.kill()


def silence_each(folder: Path, brokers: str, options: argparse.Namespace) -> bool:
    seconds, record, silences = WARM_UP + MACHINES * (options.seconds + CALM), Record(), []
    clients, environment = {}, os.environ | {"NODE_PATH": f"{CACHE}/node/node_modules"}
    for number, (name, command) in enumerate(CLIENTS.items()):
        client_id = name + (f",weir_zone=m{number + 1}" if options.zones else "")
        with (folder.parent / name).open("w") as output:
            clients[name] = subprocess.Popen(
                [*command, brokers, client_id, str(seconds)], stdout=output, env=environment
            )
    time.sleep(WARM_UP)
    for machine in range(1, MACHINES + 1):
        own = [it for it in read_status(folder)["processes"] if it["machine"] == f"m{machine}" and it["pid"]]
        silences.append(time.time())
        pause([it["pid"] for it in own if options.machine or it["role"] == "log"], options.seconds)
        time.sleep(CALM)
    for name, client in clients.items():
        assert client.wait() == 0, f"{name} has failed"
        waits = []
        for line in (folder.parent / name).read_text().splitlines():
            value, partition, sent, acknowledged = line.split(" ")
            record.acknowledged[value] = (int(partition), None)
            waits.append((int(acknowledged) / 1000, (int(acknowledged) - int(sent)) / 1000))
        during = [[wait for at, wait in waits if 0 <= at - began < options.seconds + CALM] for began in silences]
        print(f"{name}: the longest waits were", [max(it, default=None) for it in during], "s")
    return judge(folder, read_status(folder), record)


def request(key: int, version: int, body: bytes) -> bytes:
    frame = struct.pack(">hhih", key, version, 1, 4) + b"late" + body
    return struct.pack(">i", len(frame)) + frame


def delay_deletions(proxy: subprocess.Popen[bytes], ports: list[int], direct: str) -> bool:
    """A deletion lies in the paused proxy while its topic is deleted and made again. The broker sees a new connection only then."""
    greeting, outcomes = request(18, 0, b""), []
    admin = AdminClient({"bootstrap.servers": direct, "client.id": "weir", "log_level": 0})
    for case in "greeted", "greeting", "bare", "punctual":
        deletion = request(20, 1, struct.pack(">ih", 1, len(case)) + case.encode() + struct.pack(">i", 5000))
        admin.create_topics([NewTopic(case, 1)])[case].result()
        if case != "greeted":
            proxy.send_signal(signal.SIGSTOP)
        with socket.create_connection((HOST, ports[0]), timeout=5) as held:
            if case == "greeted":
                held.sendall(greeting)
                held.recv(4096)
                proxy.send_signal(signal.SIGSTOP)
            held.sendall({"greeting": greeting + deletion, "punctual": greeting}.get(case, deletion))
            admin.delete_topics([case])[case].result()
            admin.create_topics([NewTopic(case, 1)])[case].result()
            proxy.send_signal(signal.SIGCONT)
            if case == "punctual":
                held.recv(4096)
                held.sendall(deletion)
            answers, ending = b"", "closed"
            try:
                while data := held.recv(4096):
                    answers += data
            except OSError as error:
                ending = "stayed open" if isinstance(error, TimeoutError) else "was reset"
        outcomes.append(case in admin.list_topics(timeout=10).topics)
        effect = "left" if outcomes[-1] else "deleted"
        print(f"the {case} deletion {effect} the new topic. Its connection {ending} after {answers[-2:]!r}")
    return outcomes == [True, True, True, False]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=14, help="how long each silence lasts")
    parser.add_argument("--machine", action="store_true", help="silence the broker's whole machine")
    parser.add_argument("--zones", action="store_true", help="have each client name a zone")
    parser.add_argument("--direct", action="store_true", help="do without the proxy, for comparison")
    parser.add_argument("--produce", nargs=3, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.produce:
        produce(*options.produce)
        return 0
    with temporary_cluster(MACHINES) as folder:
        direct = read_status(folder)["kafka"]
        if options.direct:
            return 0 if silence_each(folder, direct, options) else 1
        with proxied(folder) as (proxy, ports):
            is_right = silence_each(folder, ",".join(f"{HOST}:{port}" for port in ports), options)
            return 0 if delay_deletions(proxy, ports, direct) and is_right else 1


if __name__ == "__main__":
    sys.exit(main())
