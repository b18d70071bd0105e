"""Sends records to a topic, remembers them, and has the topic lose some."""

import itertools
import json
import socket
import subprocess
import time
from dataclasses import dataclass
from datetime import UTC, datetime
from random import Random
from typing import Any

from checker.kafka import CREATE_TOPICS, Link, array, pack, text

from .cluster import PATIENCE_S, Cluster, wait_until

PARTITIONS = 2
DELETE_TOPICS, DELETE_RECORDS, ALTER_SETTINGS = 20, 21, 44
ALREADY_EXISTS, NOT_CONTROLLER = 36, 41
PAUSE_S = 0.03
# The log keeps 32 times apart, and kcat may make two batches of what it is given.
FEW_SENDS = 16
JITTERS_S = (0, 0, 0, 0, 8, -2, -5, -12, -40)
NUMBERS = itertools.count()


@dataclass(frozen=True)
class Record:
    # It rises in the order of sending.
    number: int
    key: int
    # An id and a number, unless it is a deletion.
    value: tuple[int, float] | None

    @property
    def time(self) -> int:
        """In seconds since 1970. It rises with the id, but for a jitter that makes some records late."""
        number = self.value[0] if self.value else 0
        return 1000 + number + Random(number).choice(JITTERS_S)

    def line(self) -> str:
        fields = self.value and {"k": self.key, "id": self.value[0], "n": self.value[1], "t": self.time}
        value = json.dumps(fields) if fields else ""
        return f"{json.dumps({'k': self.key})}|{value}\n"


def kcat(broker: str, topic: str, *options: str, lines: str = "") -> list[str]:
    command = ["kcat", "-qZ", "-m", "60", "-b", broker, *options, "-t", topic]
    done = subprocess.run(command, input=lines, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    if done.returncode:
        raise OSError(f"{command}: {done.stderr}")
    return done.stdout.splitlines()


def consume(broker: str, topic: str, form: str) -> list[str]:
    return kcat(broker, topic, "-Ce", "-X", "fetch.wait.max.ms=20", "-f", form + "\n")


class Topic:
    """A topic from its creation to its deletion."""

    def __init__(self, broker: str, name: str) -> None:
        self.broker, self.name = broker, name
        self.partitions: list[list[Record]] = [[] for _ in range(PARTITIONS)]
        # The numbers of the records that it no longer has.
        self.lost: frozenset[int] = frozenset()
        # By its number, a time that no record's timestamp exceeds.
        self.sent_by: dict[int, datetime] = {}
        request = array([text(name) + pack("ihii", PARTITIONS, -1, 0, 0)]) + pack("ib", 30_000, 0)
        wait_until(f"{name} is made", lambda: self.manage(CREATE_TOPICS, 4, request) in (0, ALREADY_EXISTS))
        wait_until(f"{name} can be read", lambda: not consume(broker, name, "%o"))
        # The offset of each partition's first record.
        self.bases = [self.next_offset(partition) for partition in range(PARTITIONS)]
        # For each time at which nothing was being sent, how many records each partition had by then.
        self.pauses: dict[str, tuple[int, ...]] = {}

    def next_offset(self, partition: int) -> int:
        return int(kcat(self.broker, f"{self.name}:{partition}:-1", "-Q")[0].split()[-1])

    def pause(self) -> None:
        time.sleep(PAUSE_S)
        self.pauses[datetime.now(UTC).isoformat(timespec="milliseconds")] = self.ends()
        time.sleep(PAUSE_S)

    def some_start(self, chance: Random) -> tuple[int, ...] | str | None:
        if self.pauses and chance.random() < 0.4:
            return chance.choice(list(self.pauses))
        offsets = tuple(base + chance.randint(0, end) for base, end in zip(self.bases, self.ends(), strict=True))
        return offsets if chance.random() < 0.8 else None

    def places(self, start: tuple[int, ...] | str | None) -> tuple[int, ...]:
        """How many records of each partition lie before `start`. A time may be from before the topic was made anew."""
        if isinstance(start, tuple):
            return tuple(max(offset - base, 0) for offset, base in zip(start, self.bases, strict=True))
        return self.pauses.get(start or "", (0,) * PARTITIONS)

    def has_lost_from(self, start: tuple[int, ...] | str | None, knows_times: bool) -> bool:
        """A record that is gone may have had any time, unless the log `knows_times`."""
        if isinstance(start, str) and knows_times and self.is_just_after_a_loss(datetime.fromisoformat(start)):
            return True
        places = self.places(None if isinstance(start, str) and not knows_times else start)
        needed = (it for records, place in zip(self.partitions, places, strict=True) for it in records[place:])
        return any(it.number in self.lost for it in needed)

    def is_just_after_a_loss(self, start: datetime) -> bool:
        """Weir's log knows a lost record's time to a fifteenth of its partition's, and exactly for few batches."""
        for records in self.partitions:
            times = [self.sent_by[it.number] for it in records]
            lost = [self.sent_by[it.number] for it in records if it.number in self.lost]
            if lost and len(set(times)) > FEW_SENDS and start <= lost[-1] + (times[-1] - times[0]) / 15:
                return True
        return False

    def ends(self) -> tuple[int, ...]:
        return tuple(map(len, self.partitions))

    def send(self, partition: int, records: list[Record]) -> None:
        lines = "".join(record.line() for record in records)
        kcat(self.broker, self.name, "-P", "-K|", f"-p{partition}", "-X", "enable.idempotence=true", lines=lines)
        self.partitions[partition] += records
        self.sent_by |= dict.fromkeys((it.number for it in records), datetime.now(UTC))

    def send_some(self, chance: Random, scatters_keys: bool) -> None:
        """Among them are deletions, repeats and fractions, which only some sources take."""
        for partition in chance.sample(range(PARTITIONS), PARTITIONS):
            records: list[Record] = []
            for _ in range(chance.choice([2, 10, 30])):
                key = chance.randrange(12) if scatters_keys else chance.randrange(partition, 12, PARTITIONS)
                number, earlier, dice = next(NUMBERS), self.partitions[partition] + records, chance.random()
                if dice < 0.15 and earlier:
                    first = chance.choice(earlier)
                    records.append(Record(number, first.key, first.value))
                else:
                    value = (number, chance.choice([*range(10), 1.5]))
                    records.append(Record(number, key, None if dice > 0.85 else value))
            self.send(partition, records)

    def delete(self) -> None:
        request = array([text(self.name)]) + pack("i", 30_000)
        wait_until(f"{self.name} is deleted", lambda: self.manage(DELETE_TOPICS, 1, request) == 0)

    def expire(self, partition: int) -> None:
        """Deletes the older half of a partition, unless Weir's log still holds that for the job."""
        offsets = array([pack("iq", partition, self.bases[partition] + len(self.partitions[partition]) // 2)])
        with self.link() as link:
            link.call(DELETE_RECORDS, 1, array([text(self.name) + offsets]) + pack("i", 30_000))
        self.lost = self.find_lost()

    def compact(self) -> None:
        """Has Apache Kafka compact all records so far, and no later ones."""
        doomed: set[int] = set()
        for records in self.partitions:
            doomed |= {it.number for it in records} - set({it.key: it.number for it in records}.values())
        self.configure({"cleanup.policy": "compact", "segment.ms": "50", "min.cleanable.dirty.ratio": "0"})

        def is_compacted() -> bool:
            for partition in range(PARTITIONS):
                self.end_segment(partition)
            return self.find_lost() >= doomed

        wait_until(f"{self.name} is compacted", is_compacted)
        self.configure({"cleanup.policy": "delete", "segment.ms": "86400000"})
        self.lost = self.find_lost()

    def end_segment(self, partition: int) -> None:
        """The record that does so has a key of its own, so it takes no other's place."""
        number = next(NUMBERS)
        self.send(partition, [Record(number, 100 + number, (number, 1))])

    def find_lost(self) -> frozenset[int]:
        places = (map(int, line.split()) for line in consume(self.broker, self.name, "%p %o"))
        left = {self.partitions[partition][offset - self.bases[partition]].number for partition, offset in places}
        return frozenset(it.number for records in self.partitions for it in records) - left

    def configure(self, settings: dict[str, str]) -> None:
        changes = array(text(name) + b"\0" + text(value) for name, value in settings.items())
        with self.link() as link:
            reply = link.call(ALTER_SETTINGS, 0, array([b"\2" + text(self.name) + changes]) + b"\0")
        assert reply.take("iih")[2] == 0

    def manage(self, key: int, version: int, request: bytes) -> int:
        with self.link() as link:
            error = link.manage(key, version, request)
            # The log may take a connection's first request for a delayed one.
            return int(link.manage(key, version, request) if error == NOT_CONTROLLER else error)

    def link(self) -> Any:
        (host, port), link = self.broker.split(":"), Link.__new__(Link)
        link.socket = socket.create_connection((host, int(port)), PATIENCE_S)
        return link


def start(cluster: Cluster, kafka: str | None, prefix: str, names: tuple[str, ...]) -> dict[str, Topic]:
    """Starts the job of `job.sql`, and gives its topics by their names without the prefix."""
    options = f"--job job.sql --machines 1 --workers 2 --interval 300ms --partitions {PARTITIONS}".split()
    if not kafka:
        cluster.start(*options)
        return {name: Topic(cluster.log, name) for name in names}
    topics = {name: Topic(kafka, prefix + name) for name in names}
    (cluster.folder / "kafka.toml").write_text(f"[kafka]\nbrokers = ['{kafka}']\n")
    cluster.start(*options, "--connections", "kafka.toml")
    return topics
