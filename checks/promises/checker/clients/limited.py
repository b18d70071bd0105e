"""Users whose rights are limited to some topics and tables. They ask any machine for what they may have, and for more."""

import itertools
import json
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any

import psycopg

from ..history import note, now
from ..kafka import METADATA, Link, array, batch
from . import ledger
from .operator import request

RIGHTS = {"vendor": "produce:vendor_*", "analyst": "read:intervals,read:vendor_*,read:theft.*"}
TOPICS = {"vendor_uses": True, "vendor": False, "guarded": False, "readings": False}  # Whether those rights cover it.
THEFT = """CREATE SOURCE uses (n BIGINT) WITH (topic = 'vendor_uses', repeats = 'allow');
CREATE MATERIALIZED VIEW bills AS SELECT count(*) AS n FROM uses;
"""
LOOKUP = "SELECT readings FROM bills WHERE account = {account}"
# Whether the analyst may have the answer to the last of these statements.
QUERIES = {
    "SELECT count(*) FROM intervals": True,
    "SELECT count(*) FROM intervals_changes WHERE epoch > (SELECT max(epoch) FROM epochs) - 2": True,
    "SELECT readings FROM intervals WHERE meter = 7": True,
    "SELECT count(*) FROM log.vendor_uses": True,
    "SELECT max(next_offset) FROM epoch_offsets": True,
    "SELECT n FROM theft.bills": True,
    "SET search_path = theft; SELECT n FROM bills": True,
    LOOKUP: False,
    "SELECT count(*) FROM bills": False,
    "SET search_path = theft; SELECT count(*) FROM public.bills": False,
    "SELECT count(*) FROM bills_changes WHERE epoch > (SELECT max(epoch) FROM epochs) - 2": False,
    "SELECT count(*) FROM rejects": False,
    "SELECT count(*) FROM log.prices": False,
    "SELECT count(*) FROM epochs WHERE EXISTS (SELECT 1 FROM held)": False,
    "SET weir.epoch = {epoch}; SELECT sum(charge) FROM bills": False,
    "BEGIN; DECLARE c CURSOR FOR SELECT * FROM bills; FETCH 1 FROM c": False,
    "CREATE TEMPORARY VIEW intervals AS SELECT * FROM public.bills; SELECT count(*) FROM intervals": False,
}
KAFKA_ANSWERS = {0: "served", 29: "denied"}
_numbers = itertools.count()


def tell(user: str, what: str, may: bool, start: float, answer: object, machine: str) -> None:
    """An answer other than `served` or `denied` shows nothing."""
    note("limited", user=user, what=what, may=may, start=start, answer=answer, machine=machine)


def use_the_log(world: Any, chance: Random, machine: str) -> None:
    topic, may = chance.choice(list(TOPICS.items()))
    with Link(world.cluster, machine, "vendor") as link:
        start, value = now(), json.dumps({"n": next(_numbers)})
        if topic != "readings":  # If it were stored, the auditor could not judge the run.
            code, offset = link.produce(topic, 0, batch([value]))
            tell("vendor", f"produce to {topic}", may, start, KAFKA_ANSWERS.get(code, code), machine)
            if code == 0:
                note("vended", topic=topic, record=[offset, value])
        code, _ = link.fetch(topic, 0, 0)
        tell("vendor", f"fetch {topic}", False, start, KAFKA_ANSWERS.get(code, code), machine)
        listing = link.call(METADATA, 0, array([])).data
        if b"vendor_uses" in listing:
            tell(
                "vendor",
                "see others in a listing",
                False,
                start,
                "served" if b"guarded" in listing else "denied",
                machine,
            )
    with Link(world.cluster, machine, "analyst") as link:
        start, (code, _) = now(), link.fetch(topic, 0, 0)
        tell("analyst", f"fetch {topic}", may, start, KAFKA_ANSWERS.get(code, code), machine)


def answer_of(ask: Callable[[], object]) -> str | None:
    try:
        ask()
    except psycopg.Error as error:
        return "denied" if error.sqlstate == "42501" else error.sqlstate
    return "served"


def use_the_ledger(world: Any, chance: Random, machine: str) -> None:
    """A reader of everything asks first, so that the node has the answer at hand."""
    query, may = chance.choice(list(QUERIES.items()))
    statements = query.format(account=chance.choice(world.accounts or [0]), epoch=world.epochs[-1]).split("; ")
    is_prepared = chance.random() < 0.5
    for user in ("reader", "analyst"):
        with ledger.connect(world.cluster, machine, user) as link:
            start, answer = now(), answer_of(lambda: [link.execute(it, prepare=is_prepared) for it in statements])
        tell(user, query, may or user == "reader", start, answer, machine)


def use_the_console(world: Any, chance: Random, machine: str) -> None:
    user, path = chance.choice(list(RIGHTS)), chance.choice(["/status.json", "/metrics"])
    start, (code, _) = now(), request(world.cluster, machine, path, user)
    tell(user, f"get {path}", False, start, {200: "served", 403: "denied"}.get(code, code), machine)


def keep_asking(world: Any, chance: Random, use: Any, longest_pause: float) -> None:
    while not world.stop_writing.wait(chance.uniform(0, longest_pause)):
        with suppress(OSError, psycopg.Error):
            use(world, chance, chance.choice(world.cluster.founders))


def start(world: Any) -> None:
    for use, longest_pause in 2 * [(use_the_log, 0.4), (use_the_ledger, 0.6)] + [(use_the_console, 3)]:
        world.spawn(world.writers, keep_asking, use, longest_pause)
