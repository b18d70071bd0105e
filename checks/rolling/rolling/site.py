"""A temporary folder with clusters in it, and the processes that run beside them."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

PATIENCE_S = 180
Process = subprocess.Popen[bytes]


class Site:
    def __init__(self, folder: Path, cleanup: ExitStack) -> None:
        self.folder, self.cleanup = folder, cleanup
        self.installed = folder / "weir"
        self.began = time.monotonic()
        self.environment = os.environ | {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:6.1f} s  {text}", flush=True)

    def install(self, release: Path) -> None:
        """Replaces the file, as a package does."""
        Path(shutil.copy(release, self.folder / "draft")).rename(self.installed)

    def attempt(self, *command: object) -> subprocess.CompletedProcess[str]:
        words, limit = list(map(str, command)), 3 * PATIENCE_S
        return subprocess.run(
            words, cwd=self.folder, env=self.environment, capture_output=True, text=True, timeout=limit, check=False
        )

    def run(self, *command: object) -> str:
        done = self.attempt(*command)
        demand(done.returncode == 0, f"{' '.join(map(str, command))}: {done.stdout[-2000:]}{done.stderr}")
        return done.stdout

    def start(self, output: str, *command: object) -> Process:
        with open(self.folder / output, "wb") as out, open(self.folder / f"{output}.log", "wb") as log:
            words = list(map(str, command))
            process = subprocess.Popen(
                words, cwd=self.folder, env=self.environment, stdout=out, stderr=log, start_new_session=True
            )
        self.cleanup.callback(kill, process)
        return process

    def read(self, output: str) -> str:
        return (self.folder / output).read_text()

    def start_s3(self) -> str:
        """Gives its endpoint. It has the bucket `weir`."""
        (self.folder / "s3/weir").mkdir(parents=True)
        with socket.create_server(("127.0.0.1", 0)) as probe:
            port = probe.getsockname()[1]
        program = Path.home() / ".cache/weir-test-tools/bin/s3s-fs"
        keys = ["--access-key", "test-key", "--secret-key", "test-secret"]
        self.start("s3-server", program, "--host", "127.0.0.1", "--port", port, *keys, "s3")
        return f"http://127.0.0.1:{port}"


class Cluster:
    """It is stopped at the end."""

    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name = site, name
        self.kafka = ""
        self.ledgers: list[str] = []
        site.cleanup.callback(self.attempt, "down")

    def weir(self, *words: object) -> str:
        return self.site.run(self.site.installed, *words, "--dir", self.name)

    def attempt(self, *words: object) -> subprocess.CompletedProcess[str]:
        return self.site.attempt(self.site.installed, *words, "--dir", self.name)

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.attempt("status", "--json").stdout)
        return status

    def begin(self, *words: object) -> None:
        self.weir(*words)
        status = self.status()
        self.kafka, self.ledgers = status["kafka"], status["ledger"]

    def try_sql(self, query: str) -> subprocess.CompletedProcess[str]:
        return self.site.attempt("psql", f"postgresql://weir@{','.join(self.ledgers)}/weir", "-XqAt", "-c", query)

    def sql(self, query: str) -> list[list[str]]:
        answer = self.try_sql(query)
        demand(answer.returncode == 0, f"{query}: {answer.stderr}")
        return [line.split("|") for line in answer.stdout.splitlines()]

    def records(self, topic: str, form: str) -> list[str]:
        """All of them, each as kcat prints it in that `form`."""
        return self.site.run("kcat", "-Cqe", "-b", self.kafka, "-t", topic, "-f", f"{form}\n").splitlines()


class Failure(Exception):
    pass


def demand(condition: object, failure: str) -> None:
    if not condition:
        raise Failure(failure)


def wait_for(goal: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        demand(time.monotonic() < deadline, f"waited in vain for {goal}")
        time.sleep(0.3)


def kill(process: Process) -> None:
    if process.poll() is None:
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
