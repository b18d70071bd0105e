"""Restores. What clients were told between a backup and its restore is given up, and nothing else is."""

from collections.abc import Callable
from itertools import pairwise
from typing import Any

Event = dict[str, Any]
Check = Callable[..., None]
ANSWERS = ("read", "offsets", "status", "metrics", "lookup")
LEAST_JUMP_OF_EPOCHS, LEAST_JUMP_OF_OFFSETS = 10**9, 10**12


def is_given_up(event: Event, restores: list[Event]) -> bool:
    return any(it["since"] < event["t"] < it["t"] for it in restores)


def set_aside(events: list[Event]) -> list[Event]:
    """Hides the answers of lost histories from all other rules, and the wait for epochs that this would look like."""
    restores = [it for it in events if it["kind"] == "restored"]
    shown = [
        it | {"kind": f"lost-{it['kind']}"} if it["kind"] in ANSWERS and is_given_up(it, restores) else it
        for it in events
    ]
    for restore in restores:
        number = f"restore at {restore['t']}"
        lost = {"what": "a history that was given up", "machines": [], "zones": [], "promise": "P94", "excused": True}
        shown += [
            {"kind": "fault", "id": number, "t": restore["since"], **lost},
            restore | {"kind": "healed", "id": number},
        ]
    return shown


def final_log(record: Any) -> dict[tuple[str, int], str]:
    partitions = record["input"][0]["partitions"]
    return {(place, offset): value for place, it in partitions.items() for offset, value in it["records"]}


def numbers_are_given_once(record: Any, check: Check) -> None:
    if not record["restored"] or not record["input"]:
        return
    log, first = final_log(record), dict[tuple[str, int], str]()
    told = [((it["place"], it["offset"]), it["value"], it) for it in record["acknowledged"]]
    told += [((place, offset), value, it) for it in record["consumed"] for place, offset, value in it["records"]]
    for where, value, event in told:
        check("P94", first.setdefault(where, value) == value == log.get(where, value), f"{where} is two records", event)
        if not is_given_up(event, record["restored"]):
            promise = "P21" if event["kind"] == "acknowledged" else "P25"
            check(promise, log.get(where) == value, f"{where} is not in the log", event)

    reads, facts = sorted(record["read"] + record["lost-read"], key=lambda it: it["t"]), dict[int, Any]()
    for read in reads:
        check("P94", facts.setdefault(read["epoch"], read["facts"]) == read["facts"], "one number, two epochs", read)
    for restore in record["restored"]:
        seen = {it["epoch"] for it in reads if it["t"] < restore["t"]}
        kept = max(it["epoch"] for it in reads if it["t"] < restore["since"])
        lowest_lost = min((it for it in seen if it > kept + 1), default=kept + 2)
        if "epoch" in restore:  # `weir restore` says which is the last that it has.
            lowest_lost = restore["epoch"] + 1
        for read in (it for it in reads if it["start"] > restore["t"] and it["epoch"] >= lowest_lost):
            check("P94", read["epoch"] > max(seen), "an epoch of the former incarnation", restore, read)
    jumps = [later - it for it, later in pairwise(sorted(facts)) if later - it > 1000]
    is_right = len(jumps) == len(record["restored"])
    check("P94", is_right and max(jumps) >= LEAST_JUMP_OF_EPOCHS, f"epochs jumped by {jumps}")


def consumers_skip_nothing(record: Any, check: Check) -> None:
    if not record["restored"] or not record["input"]:
        return
    log = final_log(record)
    given = {(place, offset) for it in record["consumed"] for place, offset, _ in it["records"]}
    missed = sorted(log.keys() - given)
    check(
        "P95", not missed, f"the consumer never got {len(missed)} records, from {missed[:1]}", *record["consumer-error"]
    )
    for listing in record["gaps"]:
        for place, partition in record["input"][0]["partitions"].items():
            gaps = {first: after for where, first, after in listing["gaps"] if where == place}
            check(
                "P94",
                all(after - first >= LEAST_JUMP_OF_OFFSETS for first, after in gaps.items()),
                "a short jump",
                listing,
            )
            due = 0
            for offset, _ in partition["records"]:
                while due in gaps:
                    due = gaps.pop(due)
                check("P95", offset == due, f"{place} goes on at {offset}, and by `log_gaps` at {due}", listing)
                due = offset + 1
            last = due
            while last in gaps:
                last = gaps.pop(last)
            check("P95", last in (due, partition["end"]), f"{place} does not end with its gap, at {last}", listing)
            check("P95", not gaps, f"{place} has no such gaps as {gaps}", listing)


def changes_are_refused_only_for_lost_epochs(record: Any, check: Check) -> None:
    for listing in record["epochs"]:
        for refusal in record["changes-refused"]:
            check("P96", refusal["since"] not in listing["epochs"], "changes since an epoch that counts", refusal)


RULES = [numbers_are_given_once, consumers_skip_nothing, changes_are_refused_only_for_lost_epochs]
