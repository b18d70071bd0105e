"""A job in SQL. SQLite answers each view's query afresh for each epoch, over the records that the epoch covers."""

import json
import sqlite3
from collections import Counter, defaultdict
from itertools import groupby, pairwise, takewhile
from typing import Any

from .restores import Check, Event

Rows = Counter[tuple[Any, ...]]


class Sources:
    """The sources of clients/views.py, up to some offsets."""

    def __init__(self, logs: dict[str, list[Any]]) -> None:
        self.logs, self.offsets, self.rejects = logs, Counter[str](), list[list[Any]]()
        self.database = sqlite3.connect(":memory:")
        self.database.execute("CREATE TABLE events (id PRIMARY KEY, customer, slot, units)")
        self.database.execute("CREATE TABLE echoes (id PRIMARY KEY, units)")
        self.database.execute("CREATE TABLE plans (customer PRIMARY KEY, tier, price, seats)")

    def advance(self, offsets: dict[str, int]) -> None:
        run = self.database.execute
        for place, end in offsets.items():
            for offset, key, value in self.logs[place][self.offsets[place] : end]:
                if not key:
                    self.rejects.append([place, offset])
                elif place.startswith("events/"):
                    run("INSERT OR IGNORE INTO events VALUES (:id, :customer, :slot, :units)", json.loads(value))
                elif place.startswith("echoes/"):
                    run("INSERT OR IGNORE INTO echoes VALUES (:id, :units)", json.loads(value))
                elif value:
                    run("REPLACE INTO plans VALUES (:customer, :tier, :price, :seats)", json.loads(value))
                else:
                    run("DELETE FROM plans WHERE customer = :customer", json.loads(key))
            self.offsets[place] = end

    def answers(self, views: dict[str, str]) -> dict[str, Rows | None]:
        """None stands for a division by zero, which SQLite lets pass."""
        run, found = self.database.execute, dict[str, Rows | None]()
        for name, query in views.items():
            run(f"DROP TABLE IF EXISTS {name}")
            run(f"CREATE TABLE {name} AS {query}")
            found[name] = Counter(run(f"SELECT * FROM {name}"))
        if run("SELECT 1 FROM plans WHERE seats = 0").fetchall():
            found["shares"] = None
        return found


def compare(name: str, got: Any, due: Rows | None, where: Event, check: Check) -> None:
    if due is None or isinstance(got, str):
        check("P148", due is None and "division by zero" in got, f"{name} gives {str(got)[:200]}", where)
        return
    rows = Counter(tuple(it[:-1]) for it in got)  # The last column is the epoch.
    what = f"{name} lacks {list(due - rows)[:3]}, and has {list(rows - due)[:3]} too much"
    for promise in ("P1", "P147", *["P93"] * (name == "usage")):
        check(promise, rows == due, what, where)


def sinks_get_the_differences(job: Event, answers: dict[str, dict[int, Rows]], check: Check) -> None:
    for name, column in job["sinks"].items():
        due, got, before = defaultdict(list), defaultdict(list), dict[int, Any]()
        for rows in answers[name].values():
            after = {owner: {"customer": owner, column: value} for owner, value in rows}
            for owner in (it for it in before.keys() | after.keys() if before.get(it) != after.get(it)):
                due[owner].append(after.get(owner))
            before = after
        for _, key, value in (it for place, log in job["logs"].items() if place.startswith(f"{name}/") for it in log):
            got[json.loads(key)["customer"]].append(json.loads(value or "null"))
        for owner in due.keys() | got.keys():
            same = sum(1 for _ in takewhile(lambda it: it[0] == it[1], zip(got[owner], due[owner], strict=False)))
            what = f"after {same} records, {name} has {got[owner][same:][:3]} in place of {due[owner][same:][:3]}"
            for promise in ("P117", "P149"):
                check(promise, got[owner] == due[owner], what)


def views_follow_the_input(record: Any, check: Check) -> None:
    for job in record["sql-job"]:
        sources, answers, version, new = Sources(job["logs"]), defaultdict[str, dict[int, Rows]](dict), 0, set[str]()
        for epoch, group in groupby(sorted(record["views"], key=lambda it: it["epoch"]), lambda it: it["epoch"]):
            first, *others = group
            where = {name: first[name] for name in ("t", "epoch", "node", "offsets")}
            for other in others:
                is_same = all(
                    sorted(map(str, it)) == sorted(map(str, other["views"].get(name, "?")))
                    for name, it in first["views"].items()
                )
                check("P14", is_same and other["offsets"] == first["offsets"], f"it differs on {other['node']}", where)
            if first["views"].keys() != job["versions"][version].keys() and version + 1 < len(job["versions"]):
                former, views = job["versions"][version : version + 2]
                version, new = version + 1, set()
                for name, query in views.items():
                    if query != former.get(name) or new & set(query.split()):
                        new.add(name)
            check("P150", first["views"].keys() == job["versions"][version].keys(), "its views are no version's", where)
            sources.advance(first["offsets"])
            check("P147", sorted(first["rejects"]) == sorted(sources.rejects), "its rejects are wrong", where)
            for name, due in sources.answers(job["versions"][version]).items():
                got = first["views"].get(name, "no such view")
                if name in new and "catching up" in got:
                    continue
                new.discard(name)
                compare(name, got, due, where, check)
                if due is not None:
                    answers[name][epoch] = due
        check("P150", version + 1 == len(job["versions"]) and not new, f"it ends in version {version}, without {new}")
        sinks_get_the_differences(job, answers, check)
        # No row of `usage` is ever deleted, which the last column of a change would say.
        steps = pairwise([(0, Rows()), *answers["usage"].items()])
        changes = Counter((*row, epoch, False) for (_, before), (epoch, after) in steps for row in after - before)
        check("P149", Counter(map(tuple, job["usage_changes"])) == changes, "usage_changes has other differences")


def the_input_is_what_was_sent(record: Any, check: Check) -> None:
    for job in record["sql-job"]:
        for fed in record["fed"]:
            offset = fed["record"][0]
            check("P21", job["logs"][fed["place"]][offset : offset + 1] == [fed["record"]], "it is not in the log", fed)


RULES = [the_input_is_what_was_sent, views_follow_the_input]
