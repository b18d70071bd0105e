"""Requests that no client library can be told to make, such as a retry that outlasts the cluster's upgrade."""

import socket
import time
from collections.abc import Callable
from typing import Any

from checker.kafka import CREATE_TOPICS, METADATA, Link, array, batch, pack, text, unsigned

from .site import PATIENCE_S, PORTS_PER_MACHINE, Site, wait_until

API_VERSIONS, DELETE_TOPICS, DELETE_RECORDS = 18, 20, 21
# The partition or the group has no leader yet, or another, or the request has timed out.
TRY_AGAIN = (5, 6, 7, 14, 15, 16)


def ask(site: Site, request: Callable[[Any], tuple[int, int]]) -> int:
    """Tries the brokers in turn until one gives the error code 0, and returns the number that came with it."""
    end, answer = time.monotonic() + PATIENCE_S, None
    while time.monotonic() < end:
        for machine in range(len(list(site.folder.glob("cluster/m[0-9]")))):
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


def produce(site: Site, producer: int, sequence: int, topic: str = "readings") -> int:
    """Sends one record, which billing rejects, and gives its offset."""
    records = batch([f"number {sequence}"], producer, sequence)
    return ask(site, lambda link: link.produce(topic, 0, records))


def create_topic(site: Site, name: str, settings: dict[str, str]) -> None:
    configs = array([text(setting) + text(value) for setting, value in settings.items()])
    request = array([text(name) + pack("ihi", 2, -1, 0) + configs]) + pack("ib", 30_000, 0)
    manage(site, CREATE_TOPICS, 2, request)


def delete_topic(site: Site, name: str) -> None:
    manage(site, DELETE_TOPICS, 1, array([text(name)]) + pack("i", 30_000))


def manage(site: Site, key: int, version: int, request: bytes) -> None:
    wait_until("the topic's change", lambda: code_of(site, lambda link: link.manage(key, version, request)) == 0)


def topic_id(site: Site, name: str) -> str:
    """It follows the name in the reply, and no broker's address looks like that name."""
    compact = unsigned(len(name) + 1) + name.encode()

    def describe(link: Any) -> tuple[int, int]:
        reply = link.call(METADATA, 12, b"\0\2" + bytes(16) + compact + bytes(4)).data
        before, _, after = reply.partition(compact)
        return int.from_bytes(before[-2:]), int.from_bytes(after[:16])

    found = ask(site, describe)
    assert found, name
    return f"{found:032x}"


def code_of(site: Site, request: Callable[[Any], int]) -> int:
    """The first error code that does not just ask for another try. A connection's first request may always get such."""

    def greet_and_ask(link: Any) -> tuple[int, int]:
        link.call(API_VERSIONS, 0, b"")
        code = request(link)
        return code in TRY_AGAIN, code

    return ask(site, greet_and_ask)


def try_to_delete_records(site: Site, topic: str, partition: int, before: int) -> int:
    def delete(link: Any) -> int:
        partitions = array([pack("iq", partition, before)])
        reply = link.call(DELETE_RECORDS, 0, array([text(topic) + partitions]) + pack("i", 30_000))
        reply.take("i")
        return int(next(reply.take("qh")[1] for _ in reply.partitions()))

    return code_of(site, delete)


def delete_records(site: Site, topic: str, partition: int, before: int) -> None:
    wait_until("the records to be deleted", lambda: try_to_delete_records(site, topic, partition, before) == 0)


def fill_journals(site: Site) -> None:
    """Voters compact their journals at 4, 4.5 and 5 MiB. So some then hold a snapshot, and some only commands."""
    offsets = {0: 0, 1: 0}
    for _ in range(4_400_000 // (2 * 1000)):
        ask(site, lambda link: (link.commit("filler", "prices", offsets, "x" * 1000), 0))
