"""The cases that stop a job in SQL in the middle of an upgrade, with what cluster version 2 keeps for that."""

import json
from collections.abc import Iterable

from . import broker
from .jobs import is_catching_up
from .site import Site, wait_until
from .steps import look, send_to, stop

TOPICS = ["plans", "events"]
FIRST = """
CREATE SOURCE plans (id INT PRIMARY KEY, price INT) WITH (topic = 'plans');
CREATE SOURCE events (plan INT, units INT) WITH (topic = 'events');
CREATE MATERIALIZED VIEW prices AS SELECT id, price / 1 AS price FROM plans;
CREATE MATERIALIZED VIEW totals AS SELECT plan, sum(units) AS units FROM events GROUP BY 1;
CREATE SINK news FROM prices WITH (topic = 'news');
"""
SECOND = (
    FIRST.replace("sum(units)", "sum(units) * 2")
    + "CREATE MATERIALIZED VIEW most AS SELECT plan, max(units) AS units FROM events GROUP BY 1;"
)
# It reads `plans` again, and takes a record that the others reject.
FAILING = SECOND.replace("price INT", "price BIGINT").replace("/ 1", "/ 0")
# Catching up takes seconds.
SLOW = """
CREATE MATERIALIZED VIEW slow AS SELECT plan,
    sum(length(replace(repeat('a', units * 20000), 'a', 'bb')) / 40000) AS units FROM events GROUP BY 1;
"""
TABLES = ["id, price FROM prices", "plan, units FROM totals"]


def plans(ids: Iterable[int], price: object) -> list[str]:
    """Without a price they are deleted."""
    return [f"{json.dumps({'id': it})}\t{json.dumps({'id': it, 'price': price}) if price else ''}" for it in ids]


def events(numbers: range) -> list[str]:
    return [f"{it}\t{json.dumps({'plan': it % 10, 'units': it % 97 % 9})}" for it in numbers]


def send_first(site: Site) -> None:
    """Some keys have their latest record in one partition, and some in the other."""
    send_to(site, "events", 0, events(range(100)))
    send_to(site, "events", 1, events(range(100, 200)))
    for partition, lines in ((1, plans(range(20), 5)), (0, plans(range(10), 6)), (1, plans(range(0, 20, 4), None))):
        send_to(site, "plans", partition, lines)
        site.settle(TOPICS)


def upgrade(site: Site, statements: str, options: str = "") -> None:
    (site.folder / "job.sql").write_text(statements)
    site.weir(f"upgrade --job job.sql {options}")


def check(site: Site, statements: str) -> str:
    (site.folder / "job.sql").write_text(statements)
    return site.run("weir upgrade --dir cluster --job job.sql --check 2>&1 || true")


def error_of(site: Site, query: str) -> str:
    """Its SQLSTATE, or nothing."""
    return site.run(f"psql -Xq -v VERBOSITY=sqlstate -c '{query}' 2>&1 >/dev/null || true").strip()


def has_answer(site: Site, view: str) -> bool:
    return not error_of(site, f"SELECT * FROM {view}")


def prepare_undoable(site: Site) -> None:
    """One view lacks expired records, one has changed, and one fails. Only the way back still has all of `plans`."""
    (site.folder / "job.sql").write_text(FIRST)
    site.found("--machines 1 --workers 2 --interval 200ms --job job.sql")
    send_first(site)
    broker.delete_records(site, "events", 0, 95)
    upgrade(site, SECOND, "--drop 'expired records of events'")
    wait_until("the new view", lambda: has_answer(site, "most"))
    site.settle(TOPICS)
    upgrade(site, FAILING)
    wait_until("the view to fail", lambda: "by zero" in site.run("psql -Xc 'SELECT * FROM prices' 2>&1 || true"))
    send_to(site, "plans", 0, plans([30], 5_000_000_000))
    site.settle(TOPICS)
    broker.delete_records(site, "plans", 1, 20)
    stop(site)


def resume_undoable(site: Site) -> None:
    site.weir("up")
    site.settle(TOPICS)
    site.note("the failing view", error_of(site, "SELECT * FROM prices"))
    site.note("a follower of the changed view", error_of(site, "SELECT * FROM totals_changes WHERE epoch > 1"))
    # From 0.4.0 on, only cluster version 3 goes back once records have expired.
    if site.release == "0.3.0" and site.has_later_build:
        refusal = check(site, SECOND)
        assert "raise-version" in refusal, refusal
        site.weir("raise-version")
        wait_until("the way back", lambda: "raise-version" not in check(site, SECOND))
    upgrade(site, SECOND)
    wait_until("the old view", lambda: has_answer(site, "prices"))
    tables = [*TABLES, "plan, units FROM most", "topic, log_partition, log_offset FROM rejects"]
    look(site, "back", TOPICS, tables)
    send_to(site, "plans", 1, plans(range(0, 20, 3), 7))
    send_to(site, "events", 0, events(range(200, 300)))
    look(site, "later", TOPICS, tables)
    latest = dict(line.split("\t") for line in site.run("$KCAT -C -e -Z -t news -f '%k\\t%s\\n'").splitlines())
    site.note("the sink", "\n".join(sorted(latest.values())))


def on_kafka(statements: str) -> str:
    return "\n".join(line for line in statements.splitlines() if "CREATE SINK" not in line)


def prepare_kafka(site: Site) -> None:
    """The job has seen the order of a key's records in Apache Kafka. A view is reading a topic that was compacted."""
    site.start_kafka()
    for topic in TOPICS:
        site.run(f"until $KCAT -L -t {topic} | grep 'with 2 partitions'; do sleep 0.2; done")
    section = f"[kafka]\nbrokers = ['127.0.0.1:{site.server_port}']\nclear_text = true\n"
    (site.folder / "kafka.toml").write_text(section)
    (site.folder / "job.sql").write_text(on_kafka(FIRST))
    site.found("--machines 1 --workers 2 --interval 200ms --job job.sql --connections kafka.toml")
    send_first(site)
    send_to(site, "events", 0, events(range(1000, 5000)))
    send_to(site, "events", 0, events(range(4500, 5000)))
    site.settle(TOPICS)
    compact_events(site)
    upgrade(site, on_kafka(FIRST) + SLOW, "--drop 'compacted records of events'")
    assert is_catching_up(site)
    stop(site)
    site.stop_servers()


def compact_events(site: Site) -> None:
    """The last record closes a segment. Afterwards the topic stays as it is."""
    site.stop_servers()
    eager = ["log.roll.ms=1", "log.cleaner.backoff.ms=200", "log.cleaner.min.cleanable.ratio=0.01"]
    site.start_kafka("log.cleanup.policy=compact", *eager)
    send_to(site, "events", 0, events(range(5000, 5001)))
    wait_until("compaction", lambda: int(site.run("$KCAT -C -e -t events -p 0 -f '%k\\n' | wc -l")) == 4101)
    site.stop_servers()
    site.start_kafka()
    site.settle(TOPICS)


def resume_kafka(site: Site) -> None:
    """A changed source reads `plans` again, and only the stored state says which record of a key is the latest."""
    site.start_kafka()
    site.weir("up")
    wait_until("the view to catch up", lambda: has_answer(site, "slow"))
    tables = [*TABLES, "plan, units FROM slow"]
    look(site, "opened", TOPICS, tables)
    upgrade(site, on_kafka(FIRST).replace("price INT", "price BIGINT") + SLOW)
    wait_until("the changed view", lambda: has_answer(site, "prices"))
    send_to(site, "plans", 0, plans(range(0, 20, 3), 7))
    send_to(site, "events", 1, events(range(200, 300)))
    look(site, "later", TOPICS, tables)
