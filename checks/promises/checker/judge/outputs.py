"""The right output for the loads of clients/plain.py, worked out from the input as a consumer got it in the end."""
import json
import sqlite3
from bisect import bisect_left
from collections import Counter
from pathlib import Path

QUERIES = Path(__file__).parents[4] / "jobs/nexmark/oracle"
TABLES = {"person": "id, name, city, state, date_time", "auction": "id, seller, category, date_time, expires",
          "bid": "auction, bidder, price, date_time"}


def running_totals(records):
    """The readings that are counted, their energy, and those that are rejected, before each record and after the last."""
    seen, totals = set(), [(0, 0, 0)]
    for _, value in records:
        reading, (counted, energy, rejected) = json.loads(value), totals[-1]
        is_new = (reading["meter"], reading["at"]) not in seen
        seen.add((reading["meter"], reading["at"]))
        totals.append((counted + is_new, energy + is_new * reading["milli_wh"], rejected + (not is_new)))
    return [offset for offset, _ in records], totals


def totals_follow_the_input(record, check):
    for partitions in (it["partitions"] for it in record["input"] if "readings/0" in it["partitions"]):
        running = {place: running_totals(it["records"]) for place, it in partitions.items()}
        for read in (it for it in record["read"] if it["offsets"].keys() == running.keys()):
            parts = [totals[bisect_left(offsets, read["offsets"][place])] for place, (offsets, totals) in running.items()]
            due, facts = [sum(it) for it in zip(*parts)], read["facts"]
            check("P1", [int(facts[it]) for it in ("counted", "energy", "rejected")] == due, f"the input gives {due}", read)
            check("P5", facts["posted"] == facts["charge"], "the changes do not add up to the bills", read)


def offsets_are_sound(record, check):
    for partitions in (it["partitions"] for it in record["input"]):
        earlier = {"offsets": dict.fromkeys(partitions, 0)}
        for read in sorted(record["read"], key=lambda it: it["epoch"]):
            is_whole = int(read["facts"]["offsets_epoch"]) == read["epoch"] == read.get("first", read["epoch"])
            check("P11" if "first" in read else "P10", is_whole, "it mixes epochs", read)
            check("P4", all(earlier["offsets"].get(place, 0) <= read["offsets"].get(place, -1) <= it["end"] for place, it in partitions.items()),
                  "an offset is missing, has fallen, or is past the end", earlier, read)
            earlier = read


def answer(query, events):
    database = sqlite3.connect(":memory:")
    for kind, columns in TABLES.items():
        names = columns.split(", ")
        database.execute(f"CREATE TABLE {kind} ({columns})")
        database.executemany(f"INSERT INTO {kind} VALUES ({','.join('?' * len(names))})",
                             ([it[name] for name in names] for it in events if it["kind"] == kind))
    return Counter(database.execute((QUERIES / f"{query}.sql").read_text()))


def windows_follow_the_input(record, check):
    """An event is known by its time. Only a straggler may be late, and all that is not rejected must count once."""
    for output, given in zip(record["output"], record["input"]):
        events = [json.loads(value) for it in given["partitions"].values() for _, value in it["records"]]
        reasons = {}
        for reason, time in output["rejected"]:
            reasons.setdefault(time, []).append(reason)
        check("P88", reasons.keys() <= {it["date_time"] for it in events}, "a record that nobody sent was rejected")
        for event in events:
            allowed = {"straggler": [[], ["late"]], "future": [["future"]]}.get(event["sort"], [[]])
            check("P88", (got := reasons.get(event["date_time"], [])) in allowed, f"it was rejected as {got}", event)
        due = answer(output["query"], [it for it in events if it["date_time"] not in reasons])
        # A keyed table has one more column, the epoch.
        rows = Counter(tuple(row[:len(next(iter(due)))]) for row in output["rows"])
        check("P1", rows == due, f"{output['query']} lacks {list(due - rows)[:3]}, and has {list(rows - due)[:3]} too much")


def the_watermark_never_goes_back(record, check):
    shown = [it for it in record["status"] if it.get("watermark") is not None]
    for earlier, later in zip(shown, shown[1:]):
        check("P88", later["watermark"] >= earlier["watermark"], "the watermark went back", earlier, later)


RULES = [totals_follow_the_input, offsets_are_sound, windows_follow_the_input, the_watermark_never_goes_back]
