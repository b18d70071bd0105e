"""Requests that no client library can be told to make, such as a retry that outlasts the cluster's upgrade."""

import socket
import time
from collections.abc import Callable
from typing import Any

from checker.kafka import CREATE_TOPICS, Link, array, batch, pack, text

from .site import PATIENCE_S, PORTS_PER_MACHINE, Site


def ask(site: Site, request: Callable[[Any], tuple[int, int]]) -> int:
    """Tries the three brokers in turn until one gives the error code 0, and returns the number that came with it."""
    end, answer = time.monotonic() + PATIENCE_S, None
    while time.monotonic() < end:
        for machine in range(3):
            link = Link.__new__(Link)
            link.socket = socket.create_connection(("127.0.0.1", site.first_port + machine * PORTS_PER_MACHINE), 30)
            with link:
                try:
                    answer = request(link)
                except ConnectionError:
                    continue
            if answer[0] == 0:
                return answer[1]
        time.sleep(0.1)
    raise TimeoutError(f"no broker agreed. The last answer was {answer}")


def new_producer(site: Site) -> int:
    return ask(site, lambda link: (0, link.new_producer()))


def produce(site: Site, producer: int, sequence: int) -> int:
    """Sends one record, which billing rejects, and gives its offset."""
    records = batch([f"number {sequence}"], producer, sequence)
    return ask(site, lambda link: link.produce("readings", 0, records))


def create_topic(site: Site, name: str, settings: dict[str, str]) -> None:
    configs = array([text(setting) + text(value) for setting, value in settings.items()])
    request = array([text(name) + pack("ihi", 2, -1, 0) + configs]) + pack("ib", 30_000, 0)
    ask(site, lambda link: (link.manage(CREATE_TOPICS, 2, request), 0))


def fill_journals(site: Site) -> None:
    """Voters compact their journals at 4, 4.5 and 5 MiB. So some then hold a snapshot, and some only commands."""
    offsets = {0: 0, 1: 0}
    for _ in range(4_400_000 // (2 * 1000)):
        ask(site, lambda link: (link.commit("filler", "prices", offsets, "x" * 1000), 0))
