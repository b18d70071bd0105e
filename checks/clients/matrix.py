"""Runs each case in a process of its own, with a time limit, and prints one line for it."""

import argparse
import contextlib
import importlib
import os
import re
import signal
import subprocess
import sys
import tempfile
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LIMIT_SECONDS = 120
WRITTEN_IN_GO = {"pgx", "franz-go-group", "sarama-group", "sarama-admin"}


def load_cases() -> dict[str, Callable[[str], object]]:
    """The modules read the cluster's addresses from the environment as they are imported."""
    for module in "admin_cases", "kafka_cases", "ledger_cases", "more_cases", "more_kafka_cases":
        importlib.import_module(module)
    return dict(importlib.import_module("common").CASES)


def attempt(name: str) -> str:
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as out:
        command = [sys.executable, "-B", __file__, "--case", name]
        quiet = subprocess.DEVNULL
        child = subprocess.Popen(command, cwd=folder, stdin=quiet, stdout=out, stderr=quiet, start_new_session=True)
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.wait(LIMIT_SECONDS)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        out.seek(0)
        detail = f"no answer in {LIMIT_SECONDS} s" if child.returncode is None else " ".join(out.read().split())[:280]
        return f"{'PASS' if child.returncode == 0 else 'FAIL'} {name} {detail}"


def run_case(name: str) -> None:
    """It exits at once, since a client may have left threads behind."""
    try:
        print(load_cases()[name](f"trial-{os.environ['RUN']}-{name}") or "ok", flush=True)
    except Exception as error:  # noqa: BLE001
        print(error if isinstance(error, AssertionError) else f"{type(error).__name__}: {error}", flush=True)
        os._exit(1)
    os._exit(0)


def main() -> int:
    parser = argparse.ArgumentParser(prog="run")
    parser.add_argument("kafka", help="the brokers, as HOST:PORT,...")
    parser.add_argument("ledger", help="a ledger node, as HOST:PORT")
    parser.add_argument("pattern", nargs="?", default="", help="try only the cases whose names match this")
    parser.add_argument("--required", action="store_true", help="try only the cases that required.txt lists")
    options = parser.parse_args()
    os.environ.update(KAFKA=options.kafka, LEDGER=options.ledger, RUN=uuid.uuid4().hex[:6])
    names = Path(__file__).with_name("required.txt").read_text().split() if options.required else list(load_cases())
    names = [name for name in names if re.search(options.pattern, name)]
    if not Path(os.environ["CACHE"], "go/cases").exists():
        print("Go is not installed, so these are left out:", *WRITTEN_IN_GO.intersection(names))
        names = [name for name in names if name not in WRITTEN_IN_GO]
    importlib.import_module("ledger_cases").seed()
    failed = 0
    with ThreadPoolExecutor(min(8, len(os.sched_getaffinity(0)))) as pool:
        for line in pool.map(attempt, names):
            print(line, flush=True)
            failed += line.startswith("FAIL")
    print(f"{len(names) - failed} passed, {failed} failed")
    return int(failed > 0)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--case"]:
        run_case(sys.argv[2])
    sys.exit(main())
