"""The views of clients/windows.py, worked out afresh for each epoch that was read."""

import json
from bisect import bisect_left
from collections import Counter, defaultdict
from datetime import datetime
from itertools import groupby
from typing import Any

from .restores import Check, Event

DELAY, WINDOW, SLIDE, HOP, RANGE = 5000, 10_000, 5000, 20_000, 8000


def judged(records: list[Any]) -> list[Event]:
    """One partition's clicks, each with whether it is late, and the partition's time after it."""
    clicks, latest = [], 0
    for offset, value in records:
        click = json.loads(value)
        is_late, latest = click["t"] < latest - DELAY, max(latest, click["t"])
        clicks.append(click | {"offset": offset, "is_late": is_late, "latest": latest})
    return clicks


def unpaid(clicks: list[Event]) -> list[int]:
    payments = defaultdict(list)
    for click in sorted((it for it in clicks if it["is_paid"]), key=lambda it: it["t"]):
        payments[click["page"]].append(click["t"])

    def is_matched(click: Event) -> bool:
        times = payments[click["page"]]
        return bisect_left(times, click["t"]) < bisect_left(times, click["t"] + RANGE + 1)

    return [it["id"] for it in clicks if not it["is_paid"] and not is_matched(it)]


def answers(covered: list[list[Event]], is_upgraded: bool) -> dict[str, list[list[Any]]]:
    clicks = [it for partition in covered for it in partition if not it["is_late"]]
    late = [it["offset"] for partition in covered for it in partition if it["is_late"]]
    watermark = min(it[-1]["latest"] for it in covered) - DELAY
    counts, hops = Counter((it["page"] % 3, it["t"] // WINDOW * WINDOW) for it in clicks), defaultdict(list)
    for click in clicks:
        for back in range(0, HOP, SLIDE):
            hops[click["t"] // SLIDE * SLIDE - back].append(click["id"])
    open_orders = unpaid(clicks)
    return {
        "tumbling": [[*key, count] for key, count in counts.items()],
        "closed": [[*key, count] for key, count in counts.items() if key[1] + WINDOW <= watermark],
        "hopping": [[start, max(ids) if is_upgraded else -sum(ids)] for start, ids in hops.items()],
        "unpaid": [[len(open_orders), sum(open_orders)]],
        "rejects": [[len(late), sum(late)]],
        "watermark": [[watermark]],
    }


def as_row(value: str) -> list[int]:
    """A deletion is like no row of the view."""
    if not value:
        return []
    row = json.loads(value)
    return [row["part"], int(datetime.fromisoformat(row["window_start"]).timestamp() * 1000), row["n"]]


def windows_follow_the_input(record: Any, check: Check) -> None:
    if not record["closings"]:
        return
    log = {int(place.split("/")[1]): judged(it["records"]) for place, it in record["input"][0]["partitions"].items()}
    reads = sorted((it for it in record["windows"] if all(end for _, end in it["offsets"])), key=lambda it: it["epoch"])
    upgrading, is_upgraded = record.time_of("last-upgrade", record.end), False
    for _, group in groupby(reads, lambda it: it["epoch"]):
        same = list(group)
        is_upgraded = is_upgraded or any(count > 0 for _, count in same[0]["hopping"])
        due = answers([log[partition][:end] for partition, end in same[0]["offsets"]], is_upgraded)
        for read in same:
            where = {key: read[key] for key in ("t", "epoch", "node", "offsets")}
            check("P181", not is_upgraded or read["t"] > upgrading, "a cancelled upgrade shows", where)
            for name, rows in due.items():
                got, wanted = Counter(map(tuple, read[name])), Counter(map(tuple, rows))
                what = f"{name} lacks {list(wanted - got)[:3]}, and has {list(got - wanted)[:3]} too much"
                for promise in ("P1", "P180"):
                    check(promise, got == wanted, what, where)
    check("P150", is_upgraded, "the changed view has never appeared")
    for failure in record["windows-failed"]:
        check("P181", False, "a view had no answer", failure)
    closings = [as_row(value) for it in record["closings"][0]["partitions"].values() for _, value in it["records"]]
    check("P180", sorted(closings) == sorted(reads[-1]["closed"]), "the sink does not have each closed window once")


RULES = [windows_follow_the_input]
