"""Producers in Go, at their default settings, which write to `marks`. They cannot log in, so secured runs lack them."""

import subprocess
import threading
from contextlib import suppress
from pathlib import Path
from random import Random
from typing import Any

from ..cluster import KAFKA
from ..history import note, now

PROGRAM = Path.home() / ".cache/weir-test-tools/bin/go-producer"
# Whether each is held to storing nothing twice. sarama resends in a new epoch after an error, on any broker.
PRODUCERS = {"sarama": False, "sarama-idempotent": False, "franz-go": True}
# The seconds between records. sarama reuses sequence numbers only if many records wait while a leader moves.
PAUSES = {"sarama-idempotent": 0.002}


def build() -> None:
    """It needs the network, which a run does not have."""
    subprocess.run(["go", "build", "-buildvcs=false", "-o", PROGRAM], cwd=Path(__file__).with_name("go"), check=True)


def produce(world: Any, chance: Random, name: str) -> None:
    command = [str(PROGRAM), name, world.cluster.addresses(KAFKA)]
    program = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    unanswered: dict[int, tuple[float, int]] = {}

    def record(number: int, offset: int, error: str) -> None:
        start, partition = unanswered.pop(number)
        note(
            "send",
            producer=name,
            number=number,
            place=f"marks/{partition}",
            start=start,
            records=[f"{number}|{number + 1}|{name}-{number}"],
            idempotent=PRODUCERS[name],
            fate="unknown" if error else "acked",
            said=error,
            offset=None if error or offset < 0 else offset,
        )

    def listen() -> None:
        for line in program.stdout or []:
            number, offset, error = line.split(" ", 2)
            record(int(number), int(offset), error.strip())

    def feed() -> None:
        """It waits while the program is far behind, which must not put off the program's end."""
        assert program.stdin
        with suppress(BrokenPipeError), program.stdin:
            for number in range(1 << 20):
                if world.stop_writing.wait(PAUSES.get(name, 0.03)):
                    break
                unanswered[number] = (now(), partition := chance.randrange(4))
                print(number, partition, file=program.stdin)

    listener, feeder = (threading.Thread(target=it, daemon=True) for it in (listen, feed))
    listener.start()
    feeder.start()
    world.stop_writing.wait()
    listener.join(70)
    program.kill()
    listener.join()
    feeder.join()
    for number in list(unanswered):
        record(number, -1, "no answer")


def start(world: Any) -> None:
    for name in [] if world.cluster.secured else PRODUCERS:
        world.spawn(world.writers, produce, name)
