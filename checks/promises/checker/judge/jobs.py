"""Added jobs. What each epoch must hold follows from its offsets."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, combinations, groupby, pairwise
from typing import Any

from .record import Known
from .restores import Check, Event

NO_SUCH_TABLE = "42P01"


def sightings(record: Any) -> Iterator[tuple[str, Event, Event]]:
    """Each added job of each read, with its name, and what says which read that was."""
    for read in record["jobs-read"]:
        where = {key: read[key] for key in ("t", "start", "node", "is_transaction")}
        for name, job in read["jobs"].items():
            if name != "public":
                yield name, job, where | {"name": name, "epoch": job["epoch"]}


class Totals:
    """The view `totals`, at any offsets of `uses`."""

    def __init__(self, output: Event) -> None:
        def add(before: Counter[tuple[int, str]], use: Event) -> Counter[tuple[int, str]]:
            after = before.copy()
            after.update({(use["customer"], "n"): 1, (use["customer"], "units"): use["units"]})
            return after

        self.prefixes = {
            int(place.split("/")[1]): list(
                accumulate((json.loads(value) for _, value in it["records"]), add, initial=Counter[tuple[int, str]]())
            )
            for place, it in output["uses"].items()
        }

    def at(self, offsets: dict[int, int]) -> list[list[int]] | None:
        """None if an offset is beyond the log."""
        sums = Counter[tuple[int, str]]()
        for partition, offset in offsets.items():
            if offset >= len(self.prefixes[partition]):
                return None
            sums.update(self.prefixes[partition][offset])
        return [[it, sums[it, "n"], sums[it, "units"]] for it in sorted({customer for customer, _ in sums})]


def epochs_are_exact(record: Any, check: Check) -> None:
    totals, first = [Totals(it) for it in record["jobs-output"]], dict[tuple[str, int], Any]()
    for name, job, where in sightings(record):
        got = Counter[tuple[int, str]]()
        for partition, count, offsets in job.get("seen", []) + job.get("rejects", []):
            got.update({(partition, "count"): count, (partition, "offsets"): offsets})
        due = Counter[tuple[int, str]]()
        for partition, end, _ in job.get("readings", []):
            due.update({(partition, "count"): end, (partition, "offsets"): end * (end - 1) // 2})
        check("P159", got == due, f"it lacks {dict(due - got)}, and has {dict(got - due)} too much", where)
        for it in totals:
            rows = it.at({partition: end for partition, end, _ in job.get("uses", [])})
            check("P159", sorted(job.get("totals", [])) == rows, "its totals are not those of its input", where)
        facts = {part: sorted(rows) for part, rows in job.items() if part != "epoch"}
        check("P159", first.setdefault((name, job["epoch"]), facts) == facts, "an epoch has changed", where)


def sinks_get_each_change_once(record: Any, check: Check) -> None:
    for output in record["jobs-output"]:
        totals, due, got = Totals(output), defaultdict[int, list[Any]](list), defaultdict[int, list[Any]](list)
        for _, rows in groupby(output["offsets"], lambda it: it[0]):
            for customer, count, units in totals.at({partition: end for _, partition, end in rows}) or []:
                if due[customer][-1:] != [[count, units]]:
                    due[customer].append([count, units])
        for row in (json.loads(value) for it in output["tallied"].values() for _, value in it["records"]):
            got[row["customer"]].append([row["n"], int(row["units"])])
        for customer in due.keys() | got.keys():
            what = f"the sink has {len(got[customer])} records of {customer}, for {len(due[customer])} changes"
            check("P159", got[customer] == due[customer], what)


def is_between_lives(record: Any, name: str, event: Event) -> bool:
    """Whether no epoch of the job had been seen yet, or its removal may have begun before the event ended."""
    steps = [it for it in record["job-adding"] + record["job-removing"] if it["name"] == name and it["t"] < event["t"]]
    last = max(steps, key=lambda it: it["t"])
    return last["kind"] == "job-removing" or not any(
        last["t"] < it["start"] and it["t"] < event["start"] and it["jobs"].get(name, {}).get("epoch")
        for it in record["jobs-read"]
    )


def epochs_are_in_order(record: Any, check: Check) -> None:
    seen = defaultdict(list)
    for name, job, where in sightings(record):
        seen[name].append((job["epoch"], where))
    for name, found in seen.items():
        known = Known(found)
        for epoch, where in found:
            newest, witness = known.before(where["start"])
            is_right = epoch >= newest or not epoch and is_between_lives(record, name, where)
            check("P159", is_right, f"it saw epoch {epoch} after {newest}", witness, where)
    for read in record["jobs-read"]:
        newest, witness = record.newest.before(read["start"])
        check("P12", read["jobs"]["public"]["epoch"] >= newest, "beside another job, billing is old", witness)
    for failure in record["jobs-unread"]:
        check("P19", not (failure["state"] or "").startswith("XX"), "an honest query got an internal error", failure)
        if failure["state"] == NO_SUCH_TABLE:
            is_gone = any(is_between_lives(record, it, failure) for it in failure["names"])
            check("P159", is_gone, "a job's table was missing", failure)


def reads_are_of_one_moment(record: Any, check: Check) -> None:
    """If one read is ahead of another in one job, it is not behind it in another."""
    pairs = defaultdict(set)
    for read in record["jobs-read"]:
        epochs = sorted((name, job["epoch"]) for name, job in read["jobs"].items() if job["epoch"])
        for (one, its), (other, theirs) in combinations(epochs, 2):
            pairs[one, other].add((its, theirs))
    for names, seen in pairs.items():
        for earlier, later in pairwise(sorted(seen)):
            check("P161", earlier[1] <= later[1], f"{names} were seen at {earlier} and at {later}")


def billing_is_left_alone(record: Any, check: Check) -> None:
    if record.faults or not record["jobs-began"]:
        return
    began, ended = record["jobs-began"][0]["t"], record.time_of("jobs-ended", record.end)
    statuses = [it for it in record["status"] if began < it["start"] and it["t"] < ended and it["generation"]]
    for before, status in pairwise(statuses):
        check("P160", status["generation"] == before["generation"], "billing has had a recovery", before, status)
        check("P160", not status["suspects"], "a machine is a suspect", status)
    for sent in (it for it in record["send"] if began < it["start"] and it["t"] < ended and it["place"][:5] == "marks"):
        check("P160", sent["fate"] == "acked", "a producer was refused", sent)


RULES = [
    epochs_are_exact,
    sinks_get_each_change_once,
    epochs_are_in_order,
    reads_are_of_one_moment,
    billing_is_left_alone,
]
