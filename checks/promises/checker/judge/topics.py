"""Topics with settings of their own. A reader of a whole topic may lack a record only for a reason that those give."""

from bisect import bisect_left
from collections import defaultdict
from itertools import pairwise
from typing import Any

from .restores import Check, Event, is_given_up

YOUNGEST_COMPACTED = 300


def counts(record: Any, written: Event) -> bool:
    """Whether it was acknowledged, and no restore has given it up."""
    topic, partition = written["place"].split("/")
    offset = written["offset"]
    losses = [it for it in record["restored"] if offset is None or offset >= it["end_offsets"][topic][int(partition)]]
    return written["is_acknowledged"] and not is_given_up(written, losses)


def holds_what_was_sent(scan: Event, sent: dict[int, Event], check: Check) -> None:
    for one, other in pairwise(scan["records"]):
        check("P24", one[0] < other[0] and one[1] < other[1], f"{other} follows {one}", scan)
    for offset, number, digest in scan["records"]:
        if written := sent.get(number):
            check("P21", written["offset"] in (None, offset), f"it has moved to {offset}", written, scan)
            check("P110", written["digest"] == digest, f"the record at {offset} has changed", written, scan)


def lacks_only_the_replaced(scan: Event, sent: dict[int, Event], due: list[Event], stay: float, check: Check) -> None:
    present = defaultdict[str, list[int]](list)
    for _, number, _ in scan["records"]:
        if number in sent:
            present[sent[number]["key"]].append(number)
    expired = (
        it for it in sent.values() if it["is_tombstone"] and scan["t"] - it["start"] >= YOUNGEST_COMPACTED + stay
    )
    buried = {it["key"]: it["number"] for it in expired}
    for written in due:
        key, number = written["key"], written["number"]
        is_replaced = max(present[key], default=0) > number or buried.get(key, 0) >= number
        is_old = scan["t"] - written["start"] >= YOUNGEST_COMPACTED
        check("P112", key is not None and is_replaced and is_old, "it was compacted away", written, scan)
        if written["is_tombstone"] and scan["t"] - scan["start"] < stay:
            check("P112", max(present[key], default=number) >= number, "a deleted key is back", written, scan)


def scans_are_whole(record: Any, check: Check) -> None:
    settings, sent = {it["topic"]: it["settings"] for it in record["topic"]}, defaultdict[str, dict[int, Event]](dict)
    for written in sorted(record["written"], key=lambda it: it["number"]):
        sent[written["place"]][written["number"]] = written | {"counts": counts(record, written)}
    for scan in record["scan"]:
        place, given = scan["place"], {number for _, number, _ in scan["records"]}
        own = settings[place.split("/")[0]]
        holds_what_was_sent(scan, sent[place], check)
        due = [
            it for it in sent[place].values() if it["counts"] and it["t"] < scan["start"] and it["number"] not in given
        ]
        asked = [it["before"] for it in record["deleting"] if it["place"] == place and it["t"] < scan["t"]]
        if "cleanup.policy" in own:
            stay = int(own.get("delete.retention.ms", 86_400_000)) / 1000
            lacks_only_the_replaced(scan, sent[place], due, stay, check)
        elif asked:
            lost = [it for it in due if (it["offset"] or 0) >= max(asked)]
            check("P113", not lost, f"{len(lost)} records are gone that nobody deleted", *lost[:1], scan)
        elif own:
            check("P111", not due, f"{len(due)} records are gone before the topic's retention", *due[:1], scan)
        else:
            for written in due:
                check(
                    "P31",
                    scan["t"] - written["start"] >= record["topic"][0]["retention"],
                    "it expired early",
                    written,
                    scan,
                )
        for deleted in (it for it in record["deleted"] if it["place"] == place and it["t"] < scan["start"]):
            if scan["records"] and not is_given_up(deleted, record["restored"]):
                check("P113", scan["records"][0][0] >= deleted["before"], "deleted records are served", deleted, scan)


def all_is_read_in_the_end(record: Any, check: Check) -> None:
    if not record["topic"] or not record["clients-ended"]:
        return
    read = {it["place"] for it in record["scan"] if it["start"] > record["load-ended"][0]["t"]}
    check("P25", len(read) == sum(it["partitions"] for it in record["topic"]), f"only {read} could be read to the end")
    given = {number for it in record["member-got"] for _, number, _ in it["records"]}
    due = (it for it in record["written"] if it["place"].startswith("lasting/") and counts(record, it))
    missed = [it for it in due if it["number"] not in given]
    if any(it["topic"] == "lasting" for it in record["topic"]):
        check("P115", not missed, f"the static members never got {len(missed)} records", *missed[:1])
    for failure in record["producer-restarted"]:
        check("P29", any(it["t"] < failure["t"] for it in record["restored"]), "a producer failed for good", failure)


def old_offsets_read_the_same(record: Any, check: Check) -> None:
    """The last scan of a partition has been compared with what was sent. A record's number is its timestamp."""
    logs = {it["place"]: it["records"] for it in record["scan"]}
    for seek in (it for it in record["sought"] if record["clients-ended"] and not record["checker-failed"]):
        log, first = logs.get(seek["place"], []), seek["offset"]
        check("P136", seek["records"] == log[first : first + len(seek["records"])], "the log has other records", seek)
        if seek["timestamp"] is not None:
            due = bisect_left(log, seek["timestamp"], key=lambda it: it[1])
            check("P136", first == due, f"that timestamp is at offset {due}", seek)


def producers_are_slowed_first(record: Any, check: Check) -> None:
    for refusal in record["out-of-room"]:
        is_slowed = any(it["seconds"] and it["t"] < refusal["start"] for it in record["throttled"])
        check("P142", is_slowed, "producers were refused without having been slowed", refusal)


RULES = [scans_are_whole, all_is_read_in_the_end, old_offsets_read_the_same, producers_are_slowed_first]
