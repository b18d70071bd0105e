"""Idempotent producers that send the very same bytes again, as one does whose answer was lost."""

import json
import socket
import struct
import time
from contextlib import suppress
from dataclasses import dataclass

from confluent_kafka.admin import AdminClient, NewTopic

from .site import Cluster, demand, wait_for

# The records of the second have expired by the time of most retries.
TOPICS = {"retried": "-1", "retried-late": "5000"}
PRODUCE, INIT_PRODUCER_ID = 0, 22
# A leader that is moving, a timeout, and a coordinator that is loading or away.
RETRIABLE = {3, 5, 6, 7, 14, 15, 16, 19, 20, 56}
DUPLICATE_SEQUENCE_NUMBER = 46


@dataclass
class Sent:
    topic: str
    batch: bytes
    offset: int


class Retries:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.sent: list[Sent] = []
        self.count = 0
        admin = AdminClient({"bootstrap.servers": cluster.kafka, "log_level": 0})
        topics = [NewTopic(topic, 1, config={"retention.ms": retention}) for topic, retention in TOPICS.items()]
        for creation in admin.create_topics(topics).values():
            creation.result()

    def step(self) -> None:
        """Every earlier producer retries its batch, and a new one sends its first. Each topic must have each once."""
        for sent in self.sent:
            offset = self.produce(sent.topic, sent.batch)
            demand(offset in (sent.offset, None), f"a retry of {sent.topic} at {sent.offset} got the offset {offset}")
            self.count += 1
        for topic in TOPICS:
            batch, due = batch_of(self.new_producer()), len(self.sent) // len(TOPICS)
            offset = self.produce(topic, batch)
            demand(offset == due, f"{topic} has had {due} records, and the next got the offset {offset}")
            self.sent.append(Sent(topic, batch, due))

    def new_producer(self) -> int:
        answer = self.ask("retried", INIT_PRODUCER_ID, 1, struct.pack(">hi", -1, 0), 4)
        demand(answer[:2] == b"\0\0", f"InitProducerId has failed: {answer!r}")
        return int.from_bytes(answer[2:10])

    def produce(self, topic: str, batch: bytes) -> int | None:
        """Gives the batch's offset, or `None` if the broker says only that it has the batch."""
        name = struct.pack(">h", len(topic)) + topic.encode()
        request = struct.pack(">hhii", -1, -1, 10_000, 1) + name + struct.pack(">iii", 1, 0, len(batch)) + batch
        error, offset = struct.unpack_from(">hq", self.ask(topic, PRODUCE, 3, request, 12 + len(name)))
        demand(error in (0, DUPLICATE_SEQUENCE_NUMBER), f"a batch for {topic} got the error {error}")
        return None if error else int(offset)

    def ask(self, topic: str, key: int, version: int, body: bytes, error_at: int) -> bytes:
        """Asks the leader of `topic` until its error is final. Gives the answer from that error's code on."""
        answers = []

        def is_answered() -> bool:
            with suppress(OSError, LookupError, ValueError), socket.create_connection(self.leader(topic), 15) as line:
                request = struct.pack(">hhih", key, version, 1, 7) + b"retries" + body
                line.sendall(struct.pack(">i", len(request)) + request)
                with line.makefile("rb") as incoming:
                    answers.append(incoming.read(int.from_bytes(incoming.read(4)))[4 + error_at :])
                return bool(answers[-1]) and int.from_bytes(answers[-1][:2]) not in RETRIABLE
            return False

        wait_for(f"an answer about {topic}", is_answered)
        return answers[-1]

    def leader(self, topic: str) -> tuple[str, int]:
        listing = json.loads(self.cluster.site.attempt("kcat", "-LJ", "-b", self.cluster.kafka, "-t", topic).stdout)
        addresses = {broker["id"]: broker["name"] for broker in listing["brokers"]}
        host, port = addresses[listing["topics"][0]["partitions"][0]["leader"]].rsplit(":", 1)
        return host, int(port)


def batch_of(producer: int) -> bytes:
    """It has one record, without a key."""
    now_ms, record = int(time.time() * 1000), bytes([14, 0, 0, 0, 1, 2, ord("x"), 0])
    checked = struct.pack(">hiqqqhii", 0, 0, now_ms, now_ms, producer, 0, 0, 1) + record
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF
