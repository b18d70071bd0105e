"""The cases that stop a job in SQL in the middle of an upgrade, with all that is kept for that."""

import json
from collections.abc import Iterable

from . import broker
from .jobs import is_catching_up
from .site import Site, wait_until
from .steps import accept_copy, error_of, has_answer, latest_in, look, send_to, stop, unpack, write_job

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
INDEXED = """
CREATE VIEW peaks AS SELECT plan, max(units) AS units FROM events GROUP BY 1;
CREATE INDEX ON peaks;
CREATE MATERIALIZED VIEW large AS SELECT plan, units FROM peaks WHERE plan > 4;
"""
RECENT = """
CREATE SOURCE recent (plan INT, units INT) WITH (topic = 'events', start_offsets = '0:60, 1:30');
CREATE MATERIALIZED VIEW recent_totals AS SELECT plan, sum(units) AS units FROM recent GROUP BY 1;
"""
# It fails for as long as a price is 5.
STAGED = FIRST.replace("price / 1", "60 / (price - 5)") + INDEXED + RECENT
# Catching up takes seconds.
SLOW = """
CREATE MATERIALIZED VIEW slow AS SELECT plan,
    sum(length(replace(repeat('a', units * 20000), 'a', 'bb')) / 40000) AS units FROM events GROUP BY 1;
"""
# Since 0.4.0 only a source that says so does without compacted records.
REMAINS = "CREATE SOURCE remains (plan INT, units INT) WITH (topic = 'events', compacted = 'allow');"
REMAINS += SLOW.replace("FROM events", "FROM remains")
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
    site.weir(f"upgrade {write_job(site, statements)} {options}")


def check(site: Site, statements: str) -> str:
    return site.run(f"weir upgrade --dir cluster {write_job(site, statements)} --check 2>&1 || true")


def prepare_undoable(site: Site) -> None:
    """One view lacks expired records, one has changed, and one fails. Only the way back still has all of `plans`.

    No later release than 0.3.0 can get into that state, so this raises the version of that release's cluster.
    """
    unpack(site, "0.3.0", "undoable")
    accept_copy(site)
    site.weir("up")
    site.weir("raise-version")
    site.settle(TOPICS)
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
    site.note("the sink", latest_in(site, "news"))


def prepare_staged(site: Site) -> None:
    """An upgrade waits for a view that fails. A second source starts later, and the first records have expired."""
    site.found(f"--machines 1 --workers 2 --interval 200ms {write_job(site, FIRST + INDEXED)}")
    send_first(site)
    broker.delete_records(site, "events", 0, 50)
    upgrade(site, FIRST + INDEXED + RECENT)
    wait_until("the new view", lambda: has_answer(site, "recent_totals"))
    failure = site.run(f"! weir upgrade --dir cluster {write_job(site, STAGED)} 2>&1")
    assert "by zero" in failure, failure
    send_to(site, "plans", 0, plans([30], 8))
    site.settle(TOPICS)
    stop(site)


def resume_staged(site: Site) -> None:
    """The upgrade is cancelled in one copy. In another the failing rows are corrected, and the job switches by itself."""
    tables = [*TABLES, "plan, units FROM recent_totals", "plan, units FROM large", "* FROM weir.view_sources"]

    def go_on(when: str) -> None:
        send_to(site, "events", 0, events(range(200, 300)))
        look(site, when, TOPICS, tables)
        site.note(f"{when}: the sink", latest_in(site, "news"))

    site.run("cp -a cluster copy")
    site.weir("up")
    look(site, "opened", TOPICS, tables)
    site.weir("upgrade --cancel")
    send_to(site, "plans", 1, plans(range(20), 7))
    go_on("cancelled")
    site.run("weir down --dir cluster && rm -r cluster && mv copy cluster")
    accept_copy(site)
    site.weir("up")
    send_to(site, "plans", 1, plans(range(20), 7))
    wait_until("the switch", lambda: site.sql("SELECT max(price) FROM prices") == "30")
    go_on("switched")


def on_kafka(statements: str) -> str:
    return "\n".join(line for line in statements.splitlines() if "CREATE SINK" not in line)


def prepare_kafka(site: Site) -> None:
    """The job has seen the order of a key's records in Apache Kafka, and has skipped some that were compacted.

    A view is reading what is left of that topic.
    """
    site.start_kafka()
    for topic in TOPICS:
        site.run(f"until $KCAT -L -t {topic} | grep 'with 2 partitions'; do sleep 0.2; done")
    section = f"[kafka]\nbrokers = ['127.0.0.1:{site.server_port}']\nclear_text = true\n"
    (site.folder / "kafka.toml").write_text(section)
    site.found(f"--machines 1 --workers 2 --interval 200ms {write_job(site, on_kafka(FIRST))} --connections kafka.toml")
    send_first(site)
    send_to(site, "events", 0, events(range(1000, 5000)))
    send_to(site, "events", 0, events(range(4500, 5000)))
    site.settle(TOPICS)
    site.weir("down")
    send_to(site, "events", 0, events(range(4900, 5000)) * 2)
    compact_events(site)
    site.run("timeout 10 weir up --dir cluster || true")
    site.weir("skip-lost events")
    site.settle(TOPICS)
    upgrade(site, on_kafka(FIRST) + REMAINS)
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


def resume_kafka(site: Site) -> None:
    """A changed source reads `plans` again, and only the stored state says which record of a key is the latest."""
    site.start_kafka()
    site.weir("up")
    wait_until("the view to catch up", lambda: has_answer(site, "slow"))
    tables, slow = [*TABLES, "plan, units FROM slow"], SLOW if site.release == "0.3.0" else REMAINS
    if site.release != "0.3.0":
        site.note("the gaps", site.sql("SELECT * FROM log_gaps"))
    look(site, "opened", TOPICS, tables)
    upgrade(site, on_kafka(FIRST).replace("price INT", "price BIGINT") + slow)
    wait_until("the changed view", lambda: has_answer(site, "prices"))
    send_to(site, "plans", 0, plans(range(0, 20, 3), 7))
    send_to(site, "events", 1, events(range(200, 300)))
    look(site, "later", TOPICS, tables)
