"""The cases in which a topic or a cluster has taken the place of another, and remembers that."""

import json

from . import broker
from .site import Site
from .steps import digest, send_to, stop, write_job

EVENTS = "CREATE SOURCE events (customer INT, units INT) WITH (topic = 'events');"
TOTALS = EVENTS + "CREATE MATERIALIZED VIEW totals AS SELECT customer, sum(units) AS units FROM events GROUP BY 1;"
FORMER_RECORDS = 20
POLICY_VIOLATION = 44


def send_events(site: Site, numbers: range) -> None:
    for partition in range(2):
        lines = (f"\t{json.dumps({'customer': it % 10, 'units': it})}" for it in numbers[partition::2])
        send_to(site, "events", partition, lines)
    site.settle(["events"])


def prepare_remade(site: Site) -> None:
    """A topic was deleted and made again. A producer has outlived it, and a hold has only subscribed to the new one."""
    site.found("--machines 1 --workers 0")
    broker.create_topic(site, "notes", {})
    producer = broker.new_producer(site)
    (site.folder / "producer").write_text(str(producer))
    for sequence in range(FORMER_RECORDS):
        broker.produce(site, producer, sequence, "notes")
    broker.delete_topic(site, "notes")
    broker.create_topic(site, "notes", {})
    site.run("$KCAT -G hold:archive -X auto.offset.reset=earliest -e notes")
    send_to(site, "notes", 0, ["a\tfirst", "b\tsecond"])
    site.weir("down")


def resume_remade(site: Site) -> None:
    site.weir("up")
    producer = int((site.folder / "producer").read_text())
    site.note("the producer", str(broker.produce(site, producer, FORMER_RECORDS, "notes")))
    site.note("the topic", digest(site, "$KCAT -C -e -t notes -f '%p %o %k %s\\n'"))
    commit = broker.code_of(site, lambda link: link.commit("readers", "notes", {0: FORMER_RECORDS}))
    site.note("a commit of the former topic's offset", str(commit))
    first = int(site.run("$KCAT -C -c 1 -t notes -p 0 -f %o"))
    refusal = broker.try_to_delete_records(site, "notes", 0, first + 1)
    assert refusal == POLICY_VIOLATION, refusal


def use_prefix(site: Site, prefix: str) -> str:
    endpoint = f"http://127.0.0.1:{site.server_port}"
    (site.folder / "s3.toml").write_text(f"[s3]\nbucket = 'snapshots'\nprefix = '{prefix}'\nendpoint = '{endpoint}'\n")
    return "--connections s3.toml"


def restore(site: Site, options: str) -> None:
    site.run("weir down --dir cluster && rm -r cluster")
    site.weir(f"restore {options}")
    site.move_to_own_ports()


def prepare_restored(site: Site) -> None:
    """A cluster that has jumped, and left its original's bucket. Both have a backup, and the first records the jump."""
    site.start_s3()
    site.found(f"--machines 1 --workers 2 --interval 500ms {write_job(site, TOTALS)} {use_prefix(site, 'original')}")
    broker.create_topic(site, "notes", {})
    send_to(site, "notes", 0, ["a\tfirst"])
    send_events(site, range(100))
    site.weir("backup --to original")
    restore(site, f"--from original {use_prefix(site, 'restored')}")
    send_events(site, range(100, 200))
    site.weir("epoch keep with-notes")
    broker.delete_topic(site, "notes")
    site.weir("backup --to restored")
    stop(site)
    site.stop_servers()


def resume_restored(site: Site) -> None:
    """How far a restore jumps depends on the time, and on those that this computer has seen."""
    site.start_s3()
    site.weir("up")
    send_events(site, range(200, 300))
    site.note("the totals", site.sql("SELECT customer, units FROM totals"))
    site.note("the topic", digest(site, "$KCAT -C -e -t events -f '%p %o %s\\n'"))
    site.note("the gaps", site.sql("SELECT * FROM log_gaps"))
    site.note("the gaps of the kept epoch", site.sql("SET weir.epoch = 'with-notes'; SELECT * FROM log_gaps"))
    newest = "SELECT max(epoch) FROM epochs"
    for backup in ("original", "restored"):
        before = int(site.sql(newest))
        restore(site, f"--from {backup} --drill {use_prefix(site, f'again-from-{backup}')}")
        send_events(site, range(300, 400))
        site.note(f"the totals from {backup}", site.sql("SELECT customer, units FROM totals"))
        assert int(site.sql(newest)) > before
