"""Look-ups, and floors."""

from collections import defaultdict
from itertools import pairwise
from typing import Any

from .restores import Check


def lookups_are_current(record: Any, check: Check) -> None:
    """Each gives the rows of an epoch between the newest that was seen before it and the oldest seen after it."""
    for bills in record["bills"]:
        versions = defaultdict(list)
        for account, *row in sorted(bills["rows"], key=lambda it: it[-1]):
            versions[account].append(row)
        for lookup in (it for it in record["looked-up"] if it["is_lookup"]):
            rows, written = lookup["rows"], versions[lookup["account"]]
            epoch = max([record.newest.before(lookup["start"])[0], *(it[-1] for it in rows)])
            due = sorted({it[0]: it for it in written if it[-1] <= epoch}.values())
            later = record.epoch_after(lookup["t"])
            check("P178", sorted(rows) == due and (later is None or epoch <= later), f"{due} was due", lookup)


def floors_hide_what_is_below(record: Any, check: Check) -> None:
    reads = sorted(record["floor"], key=lambda it: it["epoch"])
    for read in reads:
        check("P176", read["rows"] == read["written"], "these are not the rows from the floor on", read)
    for earlier, later in pairwise(reads):
        is_same = earlier["epoch"] == later["epoch"]
        is_right = earlier["floor"] == later["floor"] if is_same else earlier["floor"] <= later["floor"]
        check("P177", is_right, "the floor has fallen, or differs within an epoch", earlier, later)


RULES = [lookups_are_current, floors_hide_what_is_below]
