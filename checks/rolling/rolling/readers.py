"""Clients that read through the whole upgrade, and are never restarted."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable

from confluent_kafka import Consumer

from .site import Cluster, demand, wait_for


class Loop:
    """Calls `turn` again and again, in a thread."""

    def __init__(self, cluster: Cluster, turn: Callable[[], None]) -> None:
        self.stopping = threading.Event()
        self.failure: Exception | None = None
        self.thread = threading.Thread(target=self.run, args=[turn])
        self.thread.start()
        cluster.site.cleanup.callback(self.stop)

    def run(self, turn: Callable[[], None]) -> None:
        try:
            while not self.stopping.is_set():
                turn()
        except Exception as error:  # noqa: BLE001
            self.failure = error

    def stop(self) -> None:
        self.stopping.set()
        self.thread.join()

    def finish(self) -> None:
        self.stop()
        if self.failure:
            raise self.failure


class Group:
    """A consumer group with one member. It may read a record again after a rebalance, but must skip none."""

    def __init__(self, cluster: Cluster, topic: str) -> None:
        self.cluster, self.topic = cluster, topic
        settings = {"bootstrap.servers": cluster.kafka, "group.id": "follower", "auto.offset.reset": "earliest"}
        self.consumer = Consumer(settings | {"log_level": 0})
        self.consumer.subscribe([topic])
        self.ends: dict[int, int] = defaultdict(int)
        self.repeats = 0
        self.loop = Loop(cluster, self.read)

    def read(self) -> None:
        for record in self.consumer.consume(10_000, 0.5):
            if not record.error():
                partition, offset = record.partition(), record.offset()
                demand(offset <= self.ends[partition], f"the group has skipped to {offset} in partition {partition}")
                self.repeats += offset < self.ends[partition]
                self.ends[partition] = max(self.ends[partition], offset + 1)

    def finish(self) -> str:
        count = len(self.cluster.records(self.topic, "%o"))
        wait_for("the group to read all", lambda: self.loop.failure or sum(self.ends.values()) == count)
        self.loop.finish()
        self.consumer.close()
        return f"A consumer group has read all {count} records, and {self.repeats} of them again"


class Epochs:
    """Polls the newest epoch, which must never go back, together with a `condition` that must hold in each."""

    def __init__(self, cluster: Cluster, condition: str) -> None:
        self.cluster, self.condition = cluster, condition
        self.newest, self.seen_at, self.longest_gap_s = 0, time.monotonic(), 0.0
        self.errors: list[str] = []
        self.loop = Loop(cluster, self.poll)

    def poll(self) -> None:
        time.sleep(0.3)
        answer = self.cluster.try_sql(f"SELECT (SELECT max(epoch) FROM epochs), {self.condition}")
        if answer.returncode:
            self.errors.append(answer.stderr.strip())
            return
        epoch, holds = answer.stdout.strip().split("|")
        demand(int(epoch) >= self.newest and holds == "t", f"after epoch {self.newest} came {answer.stdout}")
        if int(epoch) > self.newest:
            self.longest_gap_s = max(self.longest_gap_s, time.monotonic() - self.seen_at)
            self.newest, self.seen_at = int(epoch), time.monotonic()

    def finish(self) -> str:
        self.loop.finish()
        errors = "".join(f"\n{error}" for error in sorted(set(self.errors)))
        return f"The longest wait for an epoch was {self.longest_gap_s:.1f} s, and {len(self.errors)} queries failed{errors}"
