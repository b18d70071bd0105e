#!/usr/bin/env python3
"""Idempotent librdkafka producers name their zones and write while brokers are paused, and a job counts their records.

The voters stop for 0.2 s before each pause, so that requests are in doubt when leaders move. It fails as resets.py does."""

import argparse
import copy
import os
import random
import signal
import sys
import threading
import time
from collections import Counter
from pathlib import Path

from resets import Record, judge, read_status, temporary_cluster, write

MACHINES = 5


def pause(pids: list[int], seconds: float) -> None:
    for number, wait in (signal.SIGSTOP, seconds), (signal.SIGCONT, 0):
        for pid in pids:
            os.kill(pid, number)
        time.sleep(wait)


def disturb(folder: Path, chance: random.Random) -> str:
    processes = read_status(folder)["processes"]
    voters, brokers = ([it["pid"] for it in processes if it["role"] == role and it["pid"]] for role in ("meta", "log"))
    fault = chance.choices(["pause", "kill-broker", "kill-voters"], [8, 1, 1])[0]
    if fault == "pause":
        pause(voters, 0.2)
        pause([chance.choice(brokers)], chance.uniform(1, 7))
    else:
        for pid in chance.sample(voters, 3) if fault == "kill-voters" else [chance.choice(brokers)]:
            os.kill(pid, signal.SIGKILL)
    time.sleep(chance.uniform(2, 5))
    return fault


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=130)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--producers", type=int, default=40)
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE", help="settings of librdkafka")
    options, record, faults = parser.parse_args(namespace=argparse.Namespace(faults=[])), Record(), Counter[str]()
    with temporary_cluster(MACHINES) as folder:
        status, chance, writers = read_status(folder), random.Random(options.seed), []
        for name in range(options.producers):
            own = copy.copy(options)
            own.set = [f"client.id={name},weir_zone=m{name % MACHINES + 1}", *options.set]
            writers.append(threading.Thread(target=write, args=(name, status["kafka"], own, record)))
            writers[-1].start()
        end = time.time() + options.seconds
        time.sleep(3)
        while time.time() < end:
            faults[disturb(folder, chance)] += 1
        for writer in writers:
            writer.join()
        print("faults:", dict(faults))
        return 0 if judge(folder, status, record) else 1


if __name__ == "__main__":
    sys.exit(main())
