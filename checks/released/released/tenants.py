"""The cases in which several jobs, or users with limited rights, share a cluster."""

import json

from .jobs import LOTS
from .site import Site
from .steps import as_user, digest, error_of, job, latest_in, renew_certificates, send_to, stop, write_job
from .successors import EVENTS, TOTALS, restore, send_events

LARGEST_VIEW = "CREATE MATERIALIZED VIEW largest AS SELECT customer, max(units) AS units FROM events GROUP BY 1;"
LARGEST = EVENTS + LARGEST_VIEW
SINK = "CREATE SINK news FROM largest WITH (topic = '{}');"
SMALL = "--interval 500ms --worker-memory-mib 64"


def add_job(site: Site, name: str, statements: str) -> None:
    site.weir(f"job add {name} {write_job(site, statements)} {SMALL}")


def newest_epoch(site: Site, schema: str) -> int:
    return int(site.sql(f"SELECT max(epoch) FROM {schema}.epochs"))


def trade(site: Site, numbers: range) -> None:
    """Every third order buys a lot."""
    orders = ({"id": it, "item": "fuse", "price": it % 101 if it % 3 else None} for it in numbers)
    send_to(site, "orders", 0, (f"fuse\t{json.dumps(order)}" for order in orders))
    site.settle(["orders"], "market")


def prepare_jobs(site: Site) -> None:
    """Beside the first job are one in SQL and one in Rust. Another was removed. The backup is from before the one in Rust."""
    site.found(f"--machines 1 --workers 1 --interval 500ms {write_job(site, TOTALS)}")
    add_job(site, "peaks", LARGEST + SINK.format("news"))
    add_job(site, "former", LARGEST + SINK.format("former-news"))
    send_events(site, range(100))
    for name in ("peaks", "former"):
        site.settle(["events"], name)
    site.weir("epoch keep first --name peaks")
    site.weir("savepoint take first --name peaks")
    (site.folder / "former-epoch").write_text(str(newest_epoch(site, "former")))
    site.weir("job remove former --delete")
    site.weir("backup --to backup")
    site.weir(f"job add market {job(site, LOTS)} {SMALL}")
    trade(site, range(300))
    stop(site)


def resume_jobs(site: Site) -> None:
    def go_on(when: str) -> None:
        send_events(site, range(100, 200))
        site.settle(["events"], "peaks")
        for table in ("totals", "peaks.largest"):
            site.note(f"{when}: {table}", site.sql(f"SELECT customer, units FROM {table}"))
        site.note(f"{when}: the kept epoch", site.sql("SET weir.epoch = 'peaks:first'; SELECT * FROM peaks.largest"))
        site.note(f"{when}: the sink", latest_in(site, "news"))

    site.weir("up")
    site.weir(f"upgrade --name market {job(site, LOTS)}")
    go_on("later")
    trade(site, range(200, 500))
    site.note("the sales", site.sql("SELECT id, lot, price FROM market.sales"))
    assert "first" in site.weir("savepoint list --name peaks")
    site.note("the removed job's table", error_of(site, "SELECT * FROM former.largest"))
    site.note("the removed job's topic", latest_in(site, "former-news"))
    usurper = write_job(site, LARGEST + SINK.format("former-news"))
    refusal = site.run(f"! weir job add former {usurper} --dir cluster 2>&1")
    assert "former-news" in refusal, refusal
    add_job(site, "former", LARGEST)
    site.settle(["events"], "former")
    assert int(site.sql("SELECT min(epoch) FROM former.epochs")) > int((site.folder / "former-epoch").read_text())
    restore(site, "--from backup --drill")
    go_on("restored")


def prepare_rights(site: Site) -> None:
    site.found(f"--machines 1 --workers 1 --interval 500ms --secure {write_job(site, TOTALS + LARGEST_VIEW)}")
    site.run("echo a-password-for-this-test-only >password")
    for user, rights in (("clerk", "read"), ("vendor", "produce:ev*"), ("analyst", "read:totals")):
        site.weir(f"user add {user} --rights '{rights}' --password-file password")
    sell(site, range(100))
    stop(site)


def sell(site: Site, numbers: range) -> None:
    as_user(site, "vendor")
    send_to(site, "events", 0, (f"\t{json.dumps({'customer': it % 10, 'units': it})}" for it in numbers))
    as_user(site, "clerk")
    site.settle(["events"])


def resume_rights(site: Site) -> None:
    renew_certificates(site)
    site.weir("up")
    sell(site, range(100, 200))
    site.note("the topic", digest(site, "$KCAT -C -e -t events -f '%p %o %s\\n'"))
    as_user(site, "analyst")
    site.note("the analyst's table", site.sql("SELECT customer, units FROM totals"))
    for table in ("largest", "log.events", "rejects"):
        site.note(f"the analyst and {table}", error_of(site, f"SELECT * FROM {table}"))
    for user in ("analyst", "vendor"):
        as_user(site, user)
        refusal = site.run("! $KCAT -C -e -t events 2>&1")
        assert "authorization failed" in refusal, refusal
