"""A cluster on this computer, as its operator and its readers reach it."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import psycopg

PATIENCE_S = 120
Connection = Any
PROBE = """CREATE SOURCE s (n INT) WITH (topic = 's', start_offsets = '0:0');
CREATE MATERIALIZED VIEW v AS SELECT n FROM s"""


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_S
    while time.monotonic() < end:
        with suppress(psycopg.Error, OSError):
            if is_so():
                return
        time.sleep(0.1)
    raise TimeoutError(f"waited {PATIENCE_S} s until {what}")


class Cluster:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        self.log = self.ledger = ""

    def weir(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [str(self.program), *words, "--dir", "cluster"]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, check=False)

    def has_starts(self) -> bool:
        """Whether its program is of 0.4.0 or later."""
        (self.folder / "probe.sql").write_text(PROBE)
        command = [str(self.program), "explain", "probe.sql"]
        return subprocess.run(command, cwd=self.folder, capture_output=True, check=False).returncode == 0

    def start(self, *options: str) -> None:
        started = self.weir("up", *options)
        assert started.returncode == 0, started.stderr
        status = json.loads(self.weir("status", "--json").stdout)
        self.log, self.ledger = status["kafka"], status["ledger"][0]

    def kill(self, role: str) -> None:
        """Its machine starts it again."""
        processes = json.loads(self.weir("status", "--json").stdout)["processes"]
        for pid in [it["pid"] for it in processes if it["role"] == role and it["pid"]][:1]:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def connect(self) -> Connection:
        """It prepares only the statements that it is told to."""
        return psycopg.connect(f"postgresql://weir@{self.ledger}/weir", autocommit=True, prepare_threshold=10**9)
