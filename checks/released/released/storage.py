"""The cases that store records, rows or keys in the ways of cluster version 3."""

import hashlib
import json
import os
import random
import signal
import struct
from collections.abc import Callable

from checker import kafka

from .billing import BILLING_TABLES, write_billing_input
from .broker import create_topic
from .site import Site
from .steps import (
    BILLING_TOPICS,
    digest,
    go_on,
    look,
    recode,
    send,
    send_to,
    start,
    stop,
    with_dictionary,
    write_job,
)
from .successors import restore, use_prefix

METERS = 1000
# No value has these bytes.
KEY_END, RECORD_END = b"<key>", b"<end>"
HASHES = """
CREATE SOURCE events (hash TEXT, units INT) WITH (topic = 'events');
CREATE MATERIALIZED VIEW hashes AS SELECT hash, sum(units) AS units FROM events GROUP BY 1;
"""
# Their rows take over 125 kB, below which nothing goes to the bucket.
HASHED_IDS = 9000


def hashed(number: int) -> str:
    return hashlib.sha256(str(number).encode()).hexdigest()[:32]


def unsigned(number: int) -> bytes:
    return bytes(kafka.unsigned(number))


def avro(meter: bytes, at: int, energy: float) -> bytes:
    """With the header of a schema registry."""
    return b"\0\0\0\0\7" + unsigned(2 * len(meter)) + meter + unsigned(2 * at) + struct.pack("<d", energy)


def protobuf(meter: bytes, at: int, energy: float) -> bytes:
    return b"\x0a" + unsigned(len(meter)) + meter + b"\x10" + unsigned(at) + b"\x18" + unsigned(int(energy * 4))


def as_json(meter: bytes, at: int, energy: float) -> bytes:
    return json.dumps({"meter": meter.decode(), "at": at, "energy": energy}).encode()


ENCODINGS: dict[str, Callable[[bytes, int, float], bytes]] = {"avro": avro, "protobuf": protobuf, "json": as_json}


def send_readings(site: Site, turn: int) -> None:
    chance, ends = random.Random(turn), f"-K '{KEY_END.decode()}' -D '{RECORD_END.decode()}'"
    meters, at = [hashed(it)[:12].encode() for it in range(METERS)], 1_800_000_000 + 900 * turn
    for topic, encode in ENCODINGS.items():
        records = (it + KEY_END + encode(it, at, chance.randrange(400) / 4) + RECORD_END for it in meters)
        (site.folder / "records").write_bytes(b"".join(records))
        site.run(f"$KCAT -P -X enable.idempotence=true -t {topic} {ends} -l records && rm records")


def stored_bytes(site: Site) -> int:
    return sum(path.stat().st_size for path in site.folder.glob("cluster/m1/store/*.extent"))


def prepare_coded(site: Site) -> None:
    """Avro, Protocol Buffers and JSON, first recoded, and then in flushes that were coded with the same dictionaries."""
    site.found("--machines 1 --workers 0")
    for topic in ENCODINGS:
        create_topic(site, topic, {})
    for turn in range(3):
        send_readings(site, turn)
    recode(site)
    before = stored_bytes(site)
    for turn in range(3, 6):
        send_readings(site, turn)
    site.weir("down")
    assert with_dictionary(site, is_flush=True)
    # A value that is not split into columns takes more than that alone.
    assert stored_bytes(site) - before < 8 * 3 * len(ENCODINGS) * METERS


def resume_coded(site: Site) -> None:
    def read(when: str, stamp: str) -> None:
        for topic in ENCODINGS:
            records = f"$KCAT -C -e -t {topic} -p $it -f '%o {stamp} %k %S %s'"
            site.note(f"{when}: {topic}", site.run(f"for it in 0 1; do {records} | sha256sum; done"))

    site.weir("up")
    read("opened", "%T")
    send_readings(site, 6)
    site.weir("down")
    site.weir("up")
    read("later", "")


def send_ids(site: Site, ids: range) -> None:
    values = ({"hash": hashed(it), "units": it % 7} for it in ids)
    send_to(site, "events", 0, (f"\t{json.dumps(value)}" for value in values))
    site.settle(["events"])


def drop_cache(site: Site) -> None:
    site.weir("down")
    site.run("find cluster -name 'cache-*' -delete -print | grep .")


def backup_in_bucket(site: Site) -> str:
    return f"'s3://snapshots/backup?endpoint=http://127.0.0.1:{site.server_port}'"


def prepare_objects(site: Site) -> None:
    """The ledger's rows share objects with the state, and a node has cached them. A backup lies in the bucket too."""
    site.start_s3()
    site.found(f"--machines 1 --workers 1 --interval 2s {write_job(site, HASHES)} {use_prefix(site, 'original')}")
    send_ids(site, range(HASHED_IDS))
    site.weir("epoch keep first")
    send_ids(site, range(0, HASHED_IDS, 100))
    site.weir("set interval 500ms")
    site.weir(f"backup --to {backup_in_bucket(site)}")
    site.sql("SELECT max(hash) FROM hashes")
    site.run("find cluster -name 'cache-*' | grep .")
    stop(site)
    site.stop_servers()


def resume_objects(site: Site) -> None:
    def go_on_hashing(when: str) -> None:
        send_ids(site, range(0, 2 * HASHED_IDS, 30))
        site.note(when, digest(site, "psql -XAt -c 'SELECT hash, units FROM hashes'"))
        kept = """psql -XAtq -v ON_ERROR_STOP=1 -c "SET weir.epoch = 'first'" -c 'SELECT * FROM hashes'"""
        site.note(f"{when}: the kept epoch", digest(site, kept))

    site.start_s3()
    site.weir("up")
    look(site, "opened", ["events"], ["hash, units FROM hashes"])
    drop_cache(site)
    site.weir("up")
    go_on_hashing("without the cache")
    restore(site, f"--from {backup_in_bucket(site)} --drill {use_prefix(site, 'restored')}")
    go_on_hashing("restored")


def prepare_borrowed(site: Site) -> None:
    """A machine is away, so the last checkpoint has its worker's keys in the shares of the others."""
    write_billing_input(site, 200)
    site.found("--machines 3 --workers 3 --interval 500ms")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    processes = [it for it in json.loads(site.weir("status --json"))["processes"] if it["machine"] == "m3"]
    for signalled in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            os.kill(process["pid"], signalled)
    send(site, BILLING_TOPICS, "second.tsv")
    site.settle(BILLING_TOPICS)
    stop(site)


def resume_borrowed(site: Site) -> None:
    start(site)
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")
    site.weir("verify")
