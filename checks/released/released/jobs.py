"""The cases that run other jobs than billing, or none."""

import json
import random
from collections.abc import Iterable

from . import broker
from .site import Site, wait_until
from .steps import digest, go_on, job, latest_in, look, recode, send, send_to, start, stop, write_input

LOTS = "examples/lots"
USAGE_TOPICS = ["events", "prices", "credits"]
USAGE_TABLES = [
    "customer, hour, units FROM usage",
    "customer, charged, balance FROM balances",
    "customer, least, most, kinds FROM extremes",
    "customer, hour, units FROM busiest",
    "customer, part FROM shares",
    "topic, log_partition, log_offset FROM rejects",
]
# The job of `weir new --sql` has groups, joins, `dedup_by` and a sink. These keep the other kinds of state.
MORE_VIEWS = """
CREATE MATERIALIZED VIEW extremes AS
    SELECT customer, min(units) AS least, max(units) AS most, count(DISTINCT units) AS kinds FROM usage GROUP BY 1;
CREATE MATERIALIZED VIEW busiest AS SELECT customer, hour, units FROM usage ORDER BY units DESC, customer, hour LIMIT 9;
CREATE MATERIALIZED VIEW shares AS
    SELECT customer, avg(units) AS part FROM usage WHERE customer IN (SELECT customer FROM credits) GROUP BY 1;
"""
FIRST_TOTALS = """
CREATE SOURCE events (id INT, customer INT, units INT) WITH (topic = 'events', dedup_by = 'id', dedup_for = '35 days');
CREATE MATERIALIZED VIEW totals AS SELECT customer, sum(units) AS units FROM events GROUP BY 1;
"""
# The same rows, but so slowly that catching up takes seconds.
SLOW_TOTALS = """
CREATE MATERIALIZED VIEW slow AS SELECT customer,
    sum(length(replace(repeat('a', units * 1000), 'a', 'bb')) / 2000) AS units FROM events GROUP BY 1;
CREATE SINK news FROM slow WITH (topic = 'news');
"""
# No younger record is compacted.
COMPACTION_LAG_S = 300


def prepare_postgres(site: Site) -> None:
    """A job of one's own. Its database is stored as a dump, by the steps of docs/postgres.md for moving one."""
    site.start_postgres()
    chance = random.Random(1)
    items = [f"item {chance.randrange(100)}" for _ in range(3000)]
    values = [json.dumps({"item": item, "change": chance.randint(-5, 6)}) for item in items]
    lines = [f"{item}\t{value}" for item, value in zip(items, values, strict=True)]
    write_input(site, {"first.tsv": lines[:2000], "later.tsv": lines[2000:]})
    section = f"[postgres]\nhost = '127.0.0.1'\nport = {site.server_port}\ndatabase = 'weir'\nuser = 'weir'\n"
    (site.folder / "postgres.toml").write_text(section)
    site.found(f"--machines 1 --workers 2 --interval 500ms --connections postgres.toml {job(site, 'weir-stock')}")
    send(site, ["movements"], "first.tsv")
    site.settle(["movements"])
    site.weir("set interval 1h")
    site.weir("savepoint take moved")
    site.run("sleep 2 && pg_dump -U postgres >database.sql")
    stop(site)
    site.stop_servers()


def resume_postgres(site: Site) -> None:
    site.start_postgres()
    site.run("psql -XU postgres -v ON_ERROR_STOP=1 -f database.sql")
    start(site, "weir-stock")
    site.weir("set interval 500ms")
    go_on(
        site,
        ["movements"],
        ["item, count FROM stock", "log_partition, log_offset, reason FROM refusals"],
        "stock_changes",
    )


def prepare_event_time(query: str, site: Site) -> None:
    """Stops with windows open and timers set. Each person, auction and bid has its own key."""
    chance, start_ms, lines = random.Random(2), 1_600_000_000_000, []
    for step in range(3000):
        time_ms, newest = start_ms + 20 * step + chance.randrange(2000), step // 10
        recent = [chance.randint(max(0, newest - 40), newest) for _ in range(2)]
        person = {"kind": "person", "id": newest, "name": f"n{newest}", "city": "c", "state": "or"}
        auction = {
            "kind": "auction",
            "id": newest,
            "seller": recent[0],
            "category": step % 3,
            "expires": time_ms + 9000,
        }
        bid = {"kind": "bid", "auction": recent[0], "bidder": recent[1], "price": chance.randrange(10_000)}
        event = [person, auction, bid][min(step % 10, 2)] | {"date_time": time_ms}
        lines.append(f"{step}\t{json.dumps(event)}")
    end_ms = start_ms + 200_000
    lines += [f'{key}\t{{"kind":"tick","date_time":{end_ms}}}' for key in range(10)]
    write_input(site, {"first.tsv": lines[:1500], "later.tsv": lines[1500:]})
    site.environment["NEXMARK_QUERY"] = query
    site.found(f"--machines 1 --workers 2 --interval 500ms {job(site, 'weir-nexmark')}")
    send(site, ["nexmark"], "first.tsv")
    site.settle(["nexmark"])
    stop(site)


def resume_event_time(query: str, columns: str, site: Site) -> None:
    site.environment["NEXMARK_QUERY"] = query
    start(site, "weir-nexmark")
    go_on(site, ["nexmark"], [f"{columns} FROM {query}", "reason, record FROM rejected"])


def bid(site: Site, partition: int, seconds: range) -> None:
    fields = (
        {"auction": it % 7, "bidder": 1, "price": it, "date_time": 1_600_000_000_000 + 1000 * it} for it in seconds
    )
    send_to(site, "nexmark", partition, (f"\t{json.dumps({'kind': 'bid'} | it)}" for it in fields))


def prepare_idle(site: Site) -> None:
    """The operator has marked a partition as idle. The checkpoint has that, and so has an exported savepoint."""
    site.environment["NEXMARK_QUERY"] = "q5"
    site.found(f"--machines 1 --workers 2 --interval 500ms {job(site, 'weir-nexmark')}")
    bid(site, 0, range(30))
    site.settle(["nexmark"])
    bid(site, 1, range(30, 40))
    bid(site, 0, range(40, 150))
    site.settle(["nexmark"])
    # That is refused for a minute.
    wait_until("the mark", lambda: site.run("weir idle nexmark 1 --dir cluster && echo marked; true"))
    site.settle(["nexmark"])
    site.weir("savepoint take last --latest")
    site.weir("savepoint export last exported --complete")
    stop(site)


def resume_idle(site: Site) -> None:
    """The idle partition is woken first, so that no record is late."""

    def go_on_bidding(when: str) -> None:
        bid(site, 1, range(150, 180))
        site.settle(["nexmark"])
        bid(site, 0, range(150, 200))
        look(site, when, ["nexmark"], ["window_start, auction, bids FROM q5"])

    site.environment["NEXMARK_QUERY"] = "q5"
    start(site, "weir-nexmark")
    go_on_bidding("later")
    site.run("weir down --dir cluster && rm -r cluster")
    site.found(f"--machines 1 --workers 3 --interval 500ms --awaits-import {job(site, 'weir-nexmark')}")
    site.weir("import --savepoint exported --new-input --allow-empty-tables")
    go_on_bidding("imported")


def prepare_maps(site: Site) -> None:
    """The later input buys lots that the stored maps hold, and repeats ids that only the stored state knows."""
    chance, lines = random.Random(3), []
    for number in range(9000):
        item, price = f"item {chance.randrange(20)}", chance.randint(-5000, 5000) if number % 3 else None
        lines.append(f"{item}\t{json.dumps({'id': number, 'item': item, 'price': price})}")
    write_input(
        site, {"first.tsv": lines[:3000], "second.tsv": lines[3000:6000], "later.tsv": lines[::7] + lines[6000:]}
    )
    site.found(f"--machines 1 --workers 2 --interval 500ms {job(site, LOTS)}")
    for file in ("first.tsv", "second.tsv"):
        send(site, ["orders"], file)
        site.settle(["orders"])
    stop(site)


def resume_maps(site: Site) -> None:
    start(site, LOTS)
    go_on(site, ["orders"], ["id, lot, price FROM sales"])


def prepare_sql(site: Site, is_backup: bool = False) -> None:
    """Some views came with an upgrade. The later input repeats events, corrects prices, and adds and deletes credit."""
    chance, customers, events = random.Random(4), range(50), []

    def line(customer: int, **fields: object) -> str:
        key = {"customer": customer}
        return f"{json.dumps(key)}\t{json.dumps(key | fields) if fields else ''}"

    for number in range(4000):
        used_at = f"2027-01-01T{chance.randrange(6):02}:30:00Z" if number % 100 else "never"
        events.append(line(chance.choice(customers), id=f"event {number}", units=chance.randrange(9), used_at=used_at))
    day = {"since": "2027-01-01T00:00:00Z", "until": "2027-01-02T00:00:00Z"}
    parts: dict[str, Iterable[str]] = {"first.tsv": events[:3000], "later.tsv": events[::9] + events[3000:]}
    parts["prices.tsv"] = [line(customer, **day, price="0.25") for customer in customers]
    parts["credits.tsv"] = [line(customer, credit=60) for customer in customers]
    parts["later-prices.tsv"] = [line(customer, **day, price="0.125") for customer in customers[::3]]
    parts["later-credits.tsv"] = [line(it, credit=90) if it % 2 else line(it) for it in customers[::5]]
    write_input(site, parts)
    site.run("weir new --sql usage")
    site.found("--machines 1 --workers 2 --interval 500ms --job usage.sql")
    for topic, file in (("prices", "prices.tsv"), ("credits", "credits.tsv"), ("events", "first.tsv")):
        send(site, [topic], file)
    with (site.folder / "usage.sql").open("a") as statements:
        statements.write(MORE_VIEWS)
    site.weir("upgrade --job usage.sql")
    site.settle(USAGE_TOPICS)
    recode(site)
    if is_backup:
        site.weir("backup --to backup --final")
    stop(site)
    site.run("rm -r usage.sql" + " cluster" * is_backup)


def resume_sql(site: Site, is_backup: bool = False) -> None:
    """Each step only raises a customer's balance or only lowers it, so the sink's records do not depend on the epochs."""
    if is_backup:
        # Since 0.3.0 a final backup shows that it was copied, and would then jump.
        site.weir("restore --from backup" + " --nothing-lost" * (site.release != "0.2.0"))
        site.move_to_own_ports()
    site.weir("up")
    go_on(site, USAGE_TOPICS, USAGE_TABLES, "balances_changes")
    for topic in ("prices", "credits"):
        send(site, [topic], f"later-{topic}.tsv")
        look(site, f"with later {topic}", USAGE_TOPICS, USAGE_TABLES)
    site.note("the sink", site.run("$KCAT -C -e -Z -t alerts -f '%k\\t%s\\n' | sort -s -t $'\\t' -k1,1"))


def prepare_replaying(site: Site) -> None:
    """A view has read some of its topic again, which has repeats and rejects."""
    events = [{"id": it, "customer": it % 50, "units": it % 9 if it % 500 else "none"} for it in range(41_000)]
    lines = [f"{event['id']}\t{json.dumps(event)}" for event in events]
    write_input(site, {"first.tsv": lines[:40_000] + lines[:40_000:7], "later.tsv": lines[40_000:] * 2})
    (site.folder / "job.sql").write_text(FIRST_TOTALS)
    site.found("--machines 1 --workers 2 --interval 200ms --job job.sql")
    send(site, ["events"], "first.tsv")
    site.settle(["events"])
    (site.folder / "job.sql").write_text(FIRST_TOTALS + SLOW_TOTALS)
    site.weir("upgrade --job job.sql")
    assert is_catching_up(site)
    stop(site)


def is_catching_up(site: Site) -> bool:
    return "catching up" in site.run("psql -Xc 'SELECT * FROM slow' 2>&1 || true")


def resume_replaying(site: Site) -> None:
    """A later release also has the cluster version raised, which lays the job out again."""
    site.weir("up")
    site.weir("raise-version")
    wait_until("the view to catch up", lambda: not is_catching_up(site))
    tables = ["customer, units FROM totals", "customer, units FROM slow", "log_partition, log_offset FROM rejects"]
    go_on(site, ["events"], tables, "totals_changes")
    assert site.seen[f"later: {tables[0]}"] == site.seen[f"later: {tables[1]}"]
    site.note("the sink", latest_in(site, "news"))


def prepare_compacted(site: Site) -> None:
    """Three rounds of each key, of which the last has tombstones. Making it takes over five minutes."""
    keys = range(300)
    lines = [f"{key}\t{f'round {turn}' if turn < 2 or key % 4 else ''}" for turn in range(3) for key in keys]
    write_input(site, {"first.tsv": lines, "later.tsv": lines[:100]})
    site.found("--machines 1 --workers 0")
    broker.create_topic(site, "tariffs", {"cleanup.policy": "compact"})
    send(site, ["tariffs"], "first.tsv")
    site.weir("set recode_interval 1s")
    site.run(f"sleep {COMPACTION_LAG_S}")
    wait_until("compaction", lambda: int(site.run("$KCAT -C -e -t tariffs -f '%k\\n' | wc -l")) == len(keys))
    site.weir("down")


def resume_compacted(site: Site) -> None:
    site.weir("up")
    site.note("opened", digest(site, "$KCAT -C -e -Z -t tariffs -f '%p %o %T %k %s\\n'"))
    send(site, ["tariffs"], "later.tsv")
    site.note("later", digest(site, "$KCAT -C -e -Z -t tariffs -f '%p %o %k %s\\n'"))
