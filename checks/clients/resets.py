#!/usr/bin/env python3
"""Idempotent librdkafka producers write through a proxy that resets their connections, while a job counts their records.

It fails if an acknowledged record is missing or misplaced, if any record is stored twice, or if the job's count is not the log's.
It also prints why the clients began new epochs, and how many acknowledgements had no offset. Set WEIR to try another build."""

import argparse
import asyncio
import contextlib
import itertools
import json
import logging
import os
import random
import re
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from confluent_kafka import Producer

WEIR = os.path.abspath(os.environ.get("WEIR", "target/release/weir"))
HOST = "127.0.0.1"
JOB = """CREATE SOURCE marks (id TEXT NOT NULL) WITH (topic = 'marks');
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS records FROM marks;"""
FAULTS = ["reset", "reset-all", "lose-answers", "delay-requests", "refuse", "stall", "kill", "restart", "large"]
Place = tuple[int, int | None]


def run(*words: object) -> str:
    return subprocess.run(list(map(str, words)), capture_output=True, text=True, check=True).stdout


def read_status(folder: Path) -> Any:
    """`weir status` fails while the cluster is not whole, but still reports."""
    return json.loads(
        subprocess.run([WEIR, "status", "--json", "--dir", folder], stdout=subprocess.PIPE, check=False).stdout
    )


@contextlib.contextmanager
def temporary_cluster(machines: int, partitions: int = 6) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="weir-resets-") as temporary:
        folder, job = Path(temporary, "cluster"), Path(temporary, "job.sql")
        job.write_text(JOB)
        shape = ["--machines", machines, "--workers", 1, "--partitions", partitions, "--interval", "2s"]
        try:
            run(WEIR, "up", "--dir", folder, *shape, "--job", job)
            yield folder
        finally:
            run(WEIR, "down", "--dir", folder)


class Link:
    """One client's connection to one broker."""

    def __init__(self, client: asyncio.StreamWriter, broker: asyncio.StreamWriter) -> None:
        self.client, self.broker = client, broker
        self.loses_answers, self.holds_requests_until = False, 0.0

    def reset(self) -> None:
        with contextlib.suppress(OSError):
            self.client.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
        self.client.transport.abort()


class Proxy:
    """Listens once for each broker, and puts its own ports into their answers."""

    def __init__(self) -> None:
        self.ports: dict[int, int] = {}
        self.links: list[Link] = []
        self.refuses_until, self.deferrals = 0.0, 0

    async def listen(self, port: int) -> None:
        server = await asyncio.start_server(lambda reader, writer: self.serve(port, reader, writer), HOST, 0)
        self.ports[port] = server.sockets[0].getsockname()[1]

    async def serve(self, port: int, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(client):
            answers, broker = await asyncio.open_connection(HOST, port)
            link = Link(client, broker)
            self.links.append(link)
            if time.time() < self.refuses_until:
                link.reset()
            await asyncio.gather(self.pass_requests(link, requests), self.pass_answers(link, answers))
            self.links.remove(link)

    async def pass_requests(self, link: Link, requests: asyncio.StreamReader) -> None:
        held = b""
        with contextlib.suppress(OSError):
            while data := await requests.read(1 << 16):
                held += data
                if not link.holds_requests_until:
                    link.broker.write(held)
                    held = b""
        if link.holds_requests_until:
            await asyncio.sleep(link.holds_requests_until - time.time())
            link.broker.write(held)
            await asyncio.sleep(1)
        link.broker.close()

    async def pass_answers(self, link: Link, answers: asyncio.StreamReader) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                size = await answers.readexactly(4)
                answer = await answers.readexactly(int.from_bytes(size))
                self.deferrals += b"after the batches that came before it" in answer
                for ports in self.ports.items():
                    theirs, ours = (HOST.encode() + port.to_bytes(4) for port in ports)
                    answer = answer.replace(theirs, ours)
                if not link.loses_answers and not link.client.is_closing():
                    link.client.write(size + answer)
        link.reset()

    async def disturb(self, fault: str, chance: random.Random) -> None:
        share = 1 if fault in ("reset-all", "refuse") else 0.3
        links = [link for link in self.links if chance.random() < share]
        for link in links:
            link.loses_answers |= fault == "lose-answers"
            if fault == "delay-requests":
                link.holds_requests_until = time.time() + chance.uniform(0.3, 3)
        if fault in ("lose-answers", "delay-requests"):
            await asyncio.sleep(chance.uniform(0, 0.3))
        if fault == "refuse":
            self.refuses_until = time.time() + chance.uniform(0, 0.5)
        for link in links:
            link.reset()


class Record(logging.Handler):
    """What the producers were told, and what they logged."""

    def __init__(self) -> None:
        super().__init__()
        self.acknowledged: dict[str, Place] = {}
        self.failed: Counter[str] = Counter()
        self.new_epochs: Counter[str] = Counter()
        self.implicit = 0

    def emit(self, record: logging.LogRecord) -> None:
        line = record.getMessage()
        if found := re.search(r"(\d+) message\(s\) implicitly acked", line):
            self.implicit += int(found[1])
        if found := re.search(r"Beginning partition drain .*in-flight requests: (.*)", line):
            self.new_epochs[re.sub(r"\d+", "N", found[1])] += 1

    def note(self, error: Any, message: Any) -> None:
        if error:
            self.failed[error.name()] += 1
        else:
            offset = message.offset()
            self.acknowledged[message.value().decode()] = (
                message.partition(),
                None if offset is None or offset < 0 else offset,
            )


def write(name: int, servers: str, options: argparse.Namespace, record: Record) -> None:
    """Every other producer has the manual's timeouts. They send in bursts of 1, 5 or 50 records."""
    logger, chance = logging.getLogger(str(name)), random.Random(options.seed + name)
    logger.addHandler(record)
    logger.setLevel(logging.DEBUG)
    tuned = {"request.timeout.ms": 3000, "socket.timeout.ms": 4000, "linger.ms": 50, "reconnect.backoff.max.ms": 1000}
    settings = {"bootstrap.servers": servers, "enable.idempotence": True, "debug": "eos", "message.max.bytes": 4 << 20}
    producer = Producer(
        settings | (tuned if name % 2 else {}) | dict(it.split("=", 1) for it in options.set), logger=logger
    )
    end, numbers, burst = time.time() + options.seconds, itertools.count(1), [1, 5, 50][name % 3]
    while time.time() < end:
        partition = chance.randrange(6)
        for number in itertools.islice(numbers, burst):
            producer.produce(
                "marks", json.dumps({"id": f"{name}-{number}"}), partition=partition, on_delivery=record.note
            )
        if "large" in options.faults and chance.random() < burst / 500:
            producer.produce("marks", "x" * (2 << 20), partition=chance.randrange(6), on_delivery=record.note)
        producer.poll(0)
        time.sleep(burst / 100)
    assert producer.flush(400) == 0, "a producer has not finished"


def disturb_cluster(fault: str, folder: Path, chance: random.Random) -> None:
    processes = read_status(folder)["processes"]
    stores, brokers = ([it["pid"] for it in processes if it["role"] == role and it["pid"]] for role in ("store", "log"))
    if fault == "restart":
        run(WEIR, "restart", "--dir", folder)
    elif fault == "kill":
        os.kill(chance.choice(brokers), signal.SIGKILL)
    else:
        for number, seconds in (signal.SIGSTOP, chance.uniform(2.5, 4)), (signal.SIGCONT, 0):
            for pid in stores:
                os.kill(pid, number)
            time.sleep(seconds)
    time.sleep(4)


async def drive(folder: Path, kafka: str, options: argparse.Namespace, record: Record) -> Counter[str]:
    proxy, chance, done = Proxy(), random.Random(options.seed), Counter[str]()
    for address in kafka.split(","):
        await proxy.listen(int(address.split(":")[1]))
    servers = ",".join(f"{HOST}:{port}" for port in proxy.ports.values())
    writers = [threading.Thread(target=write, args=(it, servers, options, record)) for it in range(options.producers)]
    for writer in writers:
        writer.start()
    end = time.time() + options.seconds
    while time.time() < end:
        await asyncio.sleep(chance.expovariate(1 / options.gap))
        done[fault := chance.choice([it for it in options.faults if it != "large"])] += 1
        if fault in ("stall", "kill", "restart"):
            await asyncio.to_thread(disturb_cluster, fault, folder, chance)
        else:
            await proxy.disturb(fault, chance)
    for writer in writers:
        await asyncio.to_thread(writer.join)
    print(f"{proxy.deferrals} answers put off a refusal, or the news of a gap")
    return done


def judge(folder: Path, status: dict[str, Any], record: Record) -> bool:
    lines = run("kcat", "-b", status["kafka"], "-C", "-t", "marks", "-e", "-q", "-f", "%p %o %s\n").splitlines()
    log = [
        (value, (int(partition), int(offset))) for partition, offset, value in (line.split(" ", 2) for line in lines)
    ]
    places, told = dict(log), record.acknowledged
    doubled, lost = len(log) - len(places), len(told.keys() - places.keys())
    misplaced = len({it for it in told.items() if it[1][1] is not None} - set(log))
    query = "SELECT (SELECT records FROM total), sum(next_offset) FROM epoch_offsets WHERE epoch = (SELECT max(epoch) FROM epochs)"
    for _ in range(60):
        counts = run("psql", f"postgresql://weir@{status['ledger'][0]}/weir", "-Atc", query).strip()
        if is_counted := counts == f"{len(log)}|{len(log)}":
            break
        time.sleep(1)
    without_offset = sum(offset is None for _, offset in told.values())
    print(f"{len(told)} acknowledged, {without_offset} without an offset, {record.implicit} by a later batch's success")
    print("duplicates:", read_status(folder).get("duplicates"))
    print(f"failed: {dict(record.failed)}. New epochs: {dict(record.new_epochs)}")
    print(
        f"{len(log)} in the log: {doubled} doubled, {lost} lost, {misplaced} misplaced. Counted and covered: {counts}"
    )
    return is_counted and doubled == lost == misplaced == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--producers", type=int, default=12)
    parser.add_argument("--gap", type=float, default=0.5, help="the mean time between faults, in seconds")
    parser.add_argument(
        "--faults", nargs="+", choices=FAULTS, default=FAULTS[:5], help="`large` sends records that are refused"
    )
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="settings of librdkafka")
    options, record = parser.parse_args(), Record()
    with temporary_cluster(3) as folder:
        status = read_status(folder)
        print("faults:", dict(asyncio.run(drive(folder, status["kafka"], options, record))))
        return 0 if judge(folder, status, record) else 1


if __name__ == "__main__":
    sys.exit(main())
