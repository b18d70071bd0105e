"""Users with limited rights, through a storm. Then a right is taken from one whose connections are open."""

import re
import time
from contextlib import suppress
from typing import Any

from ..clients import ledger, limited, plain, topics
from ..history import expect, note, wait_until
from ..kafka import Link
from .failures import storm
from .jobs import failure


def add_user(cluster: Any, user: str, rights: str, *options: str) -> None:
    code, said = cluster.ask("user", "add", user, "--rights", rights, *options)
    if code:
        raise RuntimeError(f"weir user add failed: {said}")
    (cluster.credentials / "passwords" / user).write_text(said.split()[0])


def narrow_a_right(world: Any) -> None:
    cluster, lookup = world.cluster, limited.LOOKUP.format(account=world.accounts[0])
    add_user(cluster, "auditor", "read:bills,read:guarded")
    time.sleep(2.5)
    for machine in cluster.machines:
        with ledger.connect(cluster, machine, "auditor") as node, Link(cluster, machine, "auditor") as broker:
            answer = limited.answer_of(lambda: [node.execute(lookup, prepare=True) for _ in range(3)])
            expect("P166", "a look-up with the right to it", answer, "served")
            add_user(cluster, "auditor", "read:intervals", "--replace")
            time.sleep(2.5)
            answer = limited.answer_of(lambda: node.execute(lookup, prepare=True))
            expect("P76", "an open connection is served a table that was taken from it", answer == "served", False)
            code = None
            with suppress(OSError):
                code = broker.fetch("guarded", 0, 0)[0]
            expect("P76", "a fetch of a topic that was taken from an open connection", code, None, 29)
        with ledger.connect(cluster, machine, "auditor") as node:
            expect(
                "P166", "the same look-up without the right", limited.answer_of(lambda: node.execute(lookup)), "denied"
            )
        add_user(cluster, "auditor", "read:bills,read:guarded", "--replace")
        time.sleep(2.5)


def strike(world: Any) -> None:
    cluster = world.cluster
    for topic in limited.TOPICS.keys() - {"readings"}:
        topics.create(world, topic, {}, plain.PARTITIONS)
    (cluster.folder / "theft.sql").write_text(limited.THEFT)
    cluster.must("job", "add", "theft", "--job", "theft.sql")
    wait_until(lambda: not failure(world, "SELECT * FROM theft.bills"), 60)
    for user, rights in limited.RIGHTS.items():
        add_user(cluster, user, rights)
    time.sleep(2.5)
    limited.start(world)
    world.hold(20)
    storm(world)
    world.await_whole()
    narrow_a_right(world)
    note("guarded-logs", logs={it: plain.read_input(world, it)[f"{it}/0"] for it in limited.TOPICS if it != "readings"})
    text = "".join(it.read_text(errors="replace") for it in cluster.logs())
    for user in limited.RIGHTS:
        is_logged = re.search(rf'a user is refused user="{user}" from="10\.77\.0\.100', text)
        expect("P167", f"the logs tell that {user} was refused", bool(is_logged), True)
    cluster.must("job", "remove", "theft", "--delete")
