#!/usr/bin/env python3
"""Java and librdkafka, set up as docs/log.md advises, write through a broker of their zone while all five brokers lead.

Each case fails if acknowledgements take over 0.3 s at p99, counted from when a record was due. The producer is stopped for a
second halfway, and must have caught up five seconds later. This measures time, so run it on a computer that is otherwise idle."""

import argparse
import itertools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import Producer
from resets import WEIR, read_status, run, temporary_cluster

LIMIT_MS, SECONDS, WARM_UP, CATCHING_UP = 300, 24, 5, 5
ADVISED = {"enable.idempotence": "true", "request.timeout.ms": 3000, "linger.ms": 50, "batch.size": 262144}
ADVISED |= {"compression.type": "lz4"}
JARS = Path.home() / ".cache/weir-clients/java/lib/*"
PRODUCERS: dict[str, list[object]] = {
    "java": ["java", "-cp", JARS, Path(__file__).parent / "steady/Hot.java"],
    "librdkafka": [sys.executable, __file__, "produce"],
}


def produce(rate: int, hot: int, seconds: int, settings: list[str]) -> None:
    """Takes and prints the same as steady/Hot.java."""
    own = {"socket.timeout.ms": "4000", "partitioner": "murmur2_random"}
    producer = Producer(own | dict(setting.split("=", 1) for setting in settings))
    producer.list_topics("marks")
    print("begun", flush=True)
    began = time.time()
    for number in range(rate * seconds):
        due = number / rate
        while time.time() < began + due:
            producer.poll(0.002)

        def note(error: object, _: object, due: float = due, is_sample: bool = number % 97 == 0) -> None:
            if error or is_sample:
                print(error or f"{due * 1000:.0f} {(time.time() - began - due) * 1000:.0f}")

        key = "hot" if number % 100 < hot else str(number % 50_000)
        producer.produce("marks", key=key, value=f'{{"id":"{number}"}}', on_delivery=note)
    producer.flush()


def start(client: str, rate: int, hot: int, brokers: str, name: str) -> subprocess.Popen[str]:
    settings = [
        f"{key}={value}" for key, value in (ADVISED | {"bootstrap.servers": brokers, "client.id": name}).items()
    ]
    words = map(str, [*PRODUCERS[client], rate, hot, SECONDS, *settings])
    producer = subprocess.Popen(list(words), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    assert producer.stdout and producer.stdout.readline() == "begun\n", f"{client} has not started"
    return producer


def measure(client: str, hot: int, brokers: str, name: str) -> list[int]:
    """The waits in milliseconds, in order. Another producer keeps the brokers busy, since quiet ones flush at once."""
    other, producer = start("librdkafka", 5000, 0, brokers, "other"), start(client, 10_000, hot, brokers, name)
    for number, wait in (signal.SIGSTOP, SECONDS / 2), (signal.SIGCONT, 1):
        time.sleep(wait)
        os.kill(producer.pid, number)
    samples = [[int(word) for word in line.split()] for line in producer.communicate()[0].splitlines()]
    other.communicate()
    paused = range((SECONDS // 2 - 1) * 1000, (SECONDS // 2 + 1 + CATCHING_UP) * 1000)
    return sorted(wait for due, wait in samples if due >= WARM_UP * 1000 and due not in paused)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--id", default="meters,weir_zone=m2", help="the producers' client id")
    parser.add_argument("--partitions", type=int, nargs="+", default=[16, 120])
    options, worst = parser.parse_args(), 0
    for partitions in options.partitions:
        with temporary_cluster(5, partitions) as folder:
            run(WEIR, "set", "busy_broker_mib", 0, "--dir", folder)
            brokers = read_status(folder)["kafka"]
            for client, hot in itertools.product(PRODUCERS, [0, 60]):
                waits = measure(client, hot, brokers, options.id)
                median, p99 = waits[len(waits) // 2], waits[len(waits) * 99 // 100]
                print(
                    f"{client}, {partitions} partitions, {hot}% on one key: {median} ms, and {p99} ms at p99",
                    flush=True,
                )
                worst = max(worst, p99)
    return int(worst > LIMIT_MS)


if __name__ == "__main__":
    if sys.argv[1:2] == ["produce"]:
        produce(int(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:])
    else:
        sys.exit(main())
