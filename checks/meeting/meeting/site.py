"""A secured cluster on this computer, as its operator reaches it, and the faults that strike it."""

import json
import os
import random
import re
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import Any, TypeVar

from chains.cluster import PATIENCE_S, Cluster

from .model import User

T = TypeVar("T")


class NotYet(Exception):
    """A fault or a delay may explain this outcome, but not for long."""


def eventually(attempt: Callable[[], T]) -> T:
    end = time.monotonic() + PATIENCE_S
    while True:
        try:
            return attempt()
        except NotYet:
            if time.monotonic() > end:
                raise
            time.sleep(0.2)


class Site(Cluster):
    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__(program, folder)
        self.credentials = folder / "cluster/credentials"
        self.authority = self.credentials / "authority.pem"
        self.ledgers: list[str] = []
        self.faults = 0

    def command(self, line: str, repeated: str | None = None) -> str:
        """Gives it until it succeeds, or until its error says that an earlier try has, in the words `repeated`."""
        errors: list[str] = []

        def attempt() -> str:
            outcome = self.weir(*line.split())
            if outcome.returncode != 0 and not (errors and repeated and re.search(repeated, outcome.stderr)):
                errors.append(outcome.stderr)
                raise NotYet(f"weir {line}: {errors[0]} {errors[-1]}")
            return str(outcome.stdout)

        return eventually(attempt)

    def begin(self, line: str) -> None:
        """Gives a command that starts the cluster."""
        outcome = self.weir(*line.split())
        assert outcome.returncode == 0, outcome.stderr
        status = self.status()
        self.log, self.ledgers = status["kafka"], status["ledger"]

    def status(self) -> Any:
        return json.loads(self.weir("status", "--json").stdout)

    def admin(self) -> User:
        password = (self.credentials / "passwords/admin").read_text().strip()
        return User("admin", password, ("produce", "read", "administer"))

    def write(self, name: str, text: str) -> str:
        (self.folder / name).write_text(text)
        return name

    @contextmanager
    def storm(self, seed: int) -> Iterator[None]:
        """Kills or pauses one process after another. Its machine starts a dead one again."""
        is_over = Event()
        with ThreadPoolExecutor() as pool:
            raging = pool.submit(self.rage, random.Random(seed), is_over)
            try:
                yield
            finally:
                is_over.set()
        raging.result()

    def rage(self, draw: random.Random, is_over: Event) -> None:
        while not is_over.wait(draw.uniform(0.5, 4)):
            # Nothing would start a machine's own process again.
            pid = draw.choice([it["pid"] for it in self.status()["processes"] if it["pid"] and it["role"] != "machine"])
            with suppress(ProcessLookupError):
                if draw.random() < 0.7:
                    os.kill(pid, signal.SIGKILL)
                else:
                    os.kill(pid, signal.SIGSTOP)
                    time.sleep(draw.uniform(0.2, 3))
                    os.kill(pid, signal.SIGCONT)
                self.faults += 1
