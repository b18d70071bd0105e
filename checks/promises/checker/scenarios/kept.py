"""Epochs that are kept under names, read on every node long after the others have expired."""

import hashlib
import json
import time
from contextlib import suppress
from random import Random
from typing import Any

import psycopg

from ..clients import ledger
from ..history import expect, note
from . import changes, failures

CANNOT_BE_SURE, NO_SUCH_EPOCH = "57P03", "22023"


def listed(world: Any) -> dict[str, int] | None:
    code, said = world.cluster.ask("epoch", "list", "--json")
    return None if code != 0 else {name: it["epoch"] for name, it in json.loads(said).items()}


def contents(link: Any, name: str) -> list[Any]:
    """Its totals, of which the first is its number, and a digest of every bill."""
    link.execute(f"SET weir.epoch = '{name}'")
    totals, digest = [str(it) for it in link.execute(ledger.SNAPSHOT).fetchone()], hashlib.sha256()
    with link.cursor().copy("COPY (SELECT * FROM bills ORDER BY account, month) TO STDOUT") as rows:
        for row in rows:
            digest.update(row)
    return [*totals, digest.hexdigest()]


def ask(world: Any, node: str, name: str) -> Any:
    """Its contents or an error's SQLSTATE, or None if the node does not know."""
    try:
        with ledger.connect(world.cluster, node) as link:
            return contents(link, name)
    except psycopg.Error as error:
        return None if error.sqlstate == CANNOT_BE_SURE else error.sqlstate


def ask_any(world: Any, name: str) -> Any:
    for node in world.cluster.founders * 20:
        if (answer := ask(world, node, name)) is not None:
            return answer
        time.sleep(0.5)
    raise RuntimeError(f"no node answers for the epoch {name}")


def remember(world: Any, name: str, seen_before: int) -> None:
    """From now on, `reread` holds the name to what it shows now."""
    first, epoch = ask_any(world, name), (listed(world) or {}).get(name)
    note("kept", name=name, epoch=epoch, contents=first)
    expect("P100", f"the epoch that `{name}` shows, and is listed with", first[0], str(epoch))
    expect("P100", f"`{name}` is no older than what readers had seen", (epoch or 0) >= seen_before, True)
    world.kept[name] = first


def reread(world: Any, chance: Random, node: str) -> None:
    while not world.stop_reading.wait(chance.uniform(1, 6)):
        for name, first in chance.sample(list(world.kept.items()), min(1, len(world.kept))):
            if (answer := ask(world, node, name)) is not None and name in world.kept:
                expect("P100", f"the epoch `{name}` on {node}", answer, first)


def hold_a_cursor(world: Any, chance: Random, node: str) -> None:
    while not world.stop_reading.wait(1):
        with suppress(psycopg.Error), ledger.connect(world.cluster, node) as link:
            before = link.execute(ledger.NEWEST).fetchone()[0]
            link.execute(f"DECLARE held CURSOR WITH HOLD FOR {ledger.SNAPSHOT}")
            after = link.execute(ledger.NEWEST).fetchone()[0]
            world.stop_reading.wait(chance.uniform(0, 25))
            epoch = link.execute("FETCH held").fetchone()[0]
            expect("P102", f"a cursor of epochs {before} to {after} shows {epoch}", before <= epoch <= after, True)


def start_readers(world: Any) -> None:
    world.kept = {}
    for node in world.cluster.founders:
        world.spawn(world.readers, reread, node)


def keep_and_reread(world: Any, name: str) -> None:
    start_readers(world)
    world.hold(5)
    seen = world.epochs[-1]
    world.cluster.must("epoch", "keep", name)
    remember(world, name, seen)


def keep_under_a_fault(world: Any, name: str) -> None:
    seen = world.epochs[-1]
    changes.struck(world, ["epoch", "keep", name], lambda: name in (listed(world) or {}), 0.1)
    remember(world, name, seen)


def kept(world: Any) -> None:
    start_readers(world)
    world.spawn(world.readers, hold_a_cursor, world.random.choice(world.cluster.founders))
    for name in ("first", "second"):
        keep_under_a_fault(world, name)
        world.hold(5)
    world.cluster.command("epoch", "keep", "first")
    expect("P100", "a name that is kept again", ask_any(world, "first"), world.kept["first"])
    failures.storm(world)
    keep_under_a_fault(world, "third")
    del world.kept["second"]
    changes.struck(world, ["epoch", "drop", "second"], lambda: "second" not in (listed(world) or {"second": 0}), 0.1)
    expect("P100", "a name that was dropped", ask_any(world, "second"), NO_SUCH_EPOCH)
    changes.restart(world)
    time.sleep(2 * world.scenario.keeps)
    for name, first in world.kept.items():
        expect("P100", f"the epoch `{name}` in the end", ask_any(world, name), first)
