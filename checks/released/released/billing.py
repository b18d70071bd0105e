"""The cases that run the billing job."""

import json
import os
import signal
import subprocess
from functools import partial
from pathlib import Path

from . import broker
from .site import Site, wait_until
from .steps import (
    BILLING_TOPICS,
    RECODED,
    as_user,
    digest,
    go_on,
    job,
    look,
    note_epoch,
    recode,
    renew_certificates,
    send,
    start,
    stop,
    with_dictionary,
    write_input,
)

WORKLOADS = Path(__file__).resolve().parents[2] / "workloads/run"
# All of their columns but those that depend on where epochs were cut.
BILLING_TABLES = [
    "account, month, readings, milli_wh, charge FROM bills",
    "meter, start, readings, milli_wh FROM intervals",
    "meter, readings, milli_wh FROM held WHERE readings > 0",
    "topic, log_partition, log_offset, reason FROM rejects",
]
HISTORY = "7,1796082300,1"
IMPORT = f"--history {HISTORY} --history-meters meters"
# When the three parts of billing's input are due. The last lies in another interval and month.
STRETCHES_MS = [(-1, 10_000), (10_000, 14_000), (60_000, 70_000)]
# More than fit the catalog's part of a partition's index, so that some of it lies in pages.
SINGLE_BATCHES = 300
SPILLED_METERS = 100_000
NEXT_BILLING = "examples/billing-next"


def write_billing_input(site: Site, meters: int) -> None:
    """The later part sends some readings again, which only the stored state can show to be duplicates."""
    workload = f"{WORKLOADS} backfill --meters {meters} --seconds 80 --seed 5"
    site.run(f"weir meters --workload '{workload}' >meters")
    # A record without a key may go to any partition.
    lines = [line for line in site.run(workload).splitlines() if line.split("\t")[2] != r"\N"]
    # Most prices are of the 35 days before. Readings that lack theirs are held.
    lines = [line for line in lines if "\tprices\t" not in line or '"until":17960' in line or '"until":17961' in line]
    first, second, later = ([line for line in lines if a <= int(line.split("\t")[0]) < b] for a, b in STRETCHES_MS)
    again = [line for line in first[::5] + second[::5] if "\treadings\t" in line]
    later = ["0\t" + line.split("\t", 1)[1] for line in again + later[::2]]
    write_input(site, {"first.tsv": first, "second.tsv": second, "later.tsv": later})


def prepare_billing(site: Site) -> None:
    """Has history, a savepoint, a group and a producer, and dies with an epoch decided but not committed."""
    site.environment["WEIR_FAULTS"] = str(site.folder / "faults")
    write_billing_input(site, 500)
    site.found(f"--machines 3 --workers 2 --interval 500ms {IMPORT}")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    site.weir("savepoint take first")
    site.run("$KCAT -G readers -X auto.offset.reset=earliest -e contracts")
    producer = broker.new_producer(site)
    (site.folder / "producer").write_text(str(producer))
    for sequence in range(SINGLE_BATCHES):
        broker.produce(site, producer, sequence)
    broker.fill_journals(site)
    site.weir("set interval 1h")
    site.weir("savepoint take pause")
    site.weir("savepoint delete pause")
    send(site, BILLING_TOPICS, "second.tsv")
    note_epoch(site)
    die_after_next_decision(site)
    site.run("rm first.tsv second.tsv faults claim")


def die_after_next_decision(site: Site) -> None:
    status = json.loads(site.weir("status --json"))
    words = [b"coordinator-after-decision", bytes(site.folder / "claim")]
    # `Faults` of the runtime in postcard's encoding, with nothing but a trap.
    (site.folder / "draft").write_bytes(bytes(6) + b"\1" + b"".join(bytes([len(word)]) + word for word in words))
    (site.folder / "draft").rename(site.folder / "faults")
    site.run("sleep 2")
    command = [str(site.programs / "weir"), "set", "interval", "500ms", "--dir", "cluster"]
    with subprocess.Popen(command, cwd=site.folder, stdout=subprocess.DEVNULL) as setting:
        wait_until("the decision", (site.folder / "claim").exists)
        for signalled in (signal.SIGSTOP, signal.SIGKILL):
            for process in status["processes"]:
                os.kill(process["pid"], signalled)
        setting.kill()


def resume_billing(site: Site) -> None:
    start(site)
    producer = int((site.folder / "producer").read_text())
    offsets = [broker.produce(site, producer, sequence) for sequence in range(SINGLE_BATCHES - 2, SINGLE_BATCHES + 1)]
    site.note("two retries and a new batch", str(offsets))
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")
    site.note("the group", digest(site, "$KCAT -G readers -X auto.offset.reset=earliest -e contracts"))
    site.note("the savepoint", site.weir("lookup --savepoint first aggregate $(head -n 1 meters)"))
    site.weir("savepoint export first exported")
    site.weir(f"verify --imported {HISTORY} --history-meters meters")


def recode_billing(site: Site) -> None:
    """Lets the stored log shrink. A retry from long before must then still get its offset."""

    def copies() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in site.folder.glob("cluster/m1/store/*.extent")}

    # That byte is the format of a record batch, or else of a recoded piece.
    flushed = {path: len(content) for path, content in copies().items() if content[16] == 2 and not any(content[:8])}
    start(site)
    site.weir("set recode_interval 1s")
    wait_until("the old log to be deleted", lambda: not any(path.exists() for path in flushed))
    producer = int((site.folder / "producer").read_text())
    early, last = (broker.produce(site, producer, sequence) for sequence in (0, SINGLE_BATCHES - 1))
    assert last - early == SINGLE_BATCHES - 1, (early, last)
    site.weir("down")
    recoded = sum(len(content) for content in copies().values() if content[16:17] == RECODED and not any(content[:8]))
    assert 0 < 5 * recoded < sum(flushed.values()), (recoded, flushed)


def prepare_spilled(site: Site) -> None:
    """One worker has more meters than fit its memory. Their ids are small, so that the files are too."""
    start, meters = 1_796_083_200, range(SPILLED_METERS)

    def line(topic: str, key: int, **fields: int) -> str:
        return f"0\t{topic}\t{key}\t{(start + 1000) * 1000}\t{json.dumps(fields | ({} if 'at' in fields else period))}"

    period = {"from": start, "until": start + 86_400}
    first = [line("prices", 1, tariff=1, price=250_000)]
    first += [line("contracts", meter, meter=meter, account=meter // 2, tariff=1) for meter in meters]
    first += [line("readings", meter, meter=meter, at=start, milli_wh=7) for meter in meters]
    times = [start, start + 10, start + 900]
    later = [line("readings", meter, meter=meter, at=times[meter % 3], milli_wh=9) for meter in meters[::2]]
    write_input(site, {"first.tsv": first, "later.tsv": later})
    site.found("--machines 1 --workers 1 --interval 500ms --worker-memory-mib 16")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    site.run("grep 'has outgrown' cluster/m1/logs/worker-0.log")
    stop(site)


def resume_spilled(site: Site) -> None:
    start(site)
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")


def prepare_export(site: Site) -> None:
    write_billing_input(site, 500)
    site.found(f"--machines 1 --workers 2 --interval 500ms {IMPORT}")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    site.weir("savepoint take last")
    site.weir("savepoint export last exported --complete")
    stop(site)
    site.run("rm -r cluster")


def resume_export(site: Site) -> None:
    site.found("--machines 1 --workers 3 --interval 500ms --awaits-import")
    site.weir("import --savepoint exported --new-input" + " --allow-incomplete" * site.is_of_first_release)
    send(site, BILLING_TOPICS, "later.tsv")
    look(site, "later", BILLING_TOPICS, BILLING_TABLES)


def prepare_upgraded(site: Site) -> None:
    """Has a savepoint of an earlier program, with a state that the job has dropped since."""
    write_billing_input(site, 100)
    site.found("--machines 1 --workers 2 --interval 500ms")
    site.weir(f"upgrade {job(site, NEXT_BILLING)}")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    site.weir("savepoint take earlier")
    site.weir(f"upgrade {job(site, 'weir')} --drop revisions/count")
    stop(site)


def resume_upgraded(site: Site) -> None:
    start(site)
    if not site.is_of_first_release:
        # The program that took it is not in the archive, and only the job's present one may stand in.
        site.weir(f"upgrade {job(site, NEXT_BILLING)}")
    site.weir(f"savepoint export earlier exported {job(site, NEXT_BILLING)}")
    site.note("the export", site.run("sha256sum exported/state-*"))
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")


def prepare_secured(site: Site) -> None:
    write_billing_input(site, 500)
    site.found("--machines 3 --workers 2 --interval 500ms --secure")
    site.run("echo a-password-for-this-test-only >password")
    site.weir("user add clerk --rights read --password-file password")
    as_user(site, "clerk")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    stop(site)


def resume_secured(site: Site) -> None:
    renew_certificates(site)
    interrupt_starts(site)
    start(site)
    as_user(site, "clerk")
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")
    site.weir("verify")


def interrupt_starts(site: Site) -> None:
    """Kills the voters on each side of writing their journals anew, and then everything as soon as one has led."""
    for point in ("meta-before-replace", "meta-during-replace", "meta-after-replace", ""):
        sign = f"crashing at {point}" if point else "leading the voters"
        fault = f"WEIR_CRASH_AT={point}" if point else ""
        site.run(f"rm -rf cluster/*/logs; {fault} weir up --dir cluster &>/dev/null & echo $! >up")
        wait_until(sign, partial(site.run, f"grep -ls '{sign}' cluster/*/logs/meta.log; true"))
        site.run("kill $(cat up); weir down --dir cluster")


def prepare_bucket(site: Site, moves_log: bool = False) -> None:
    site.start_s3()
    write_billing_input(site, 500)
    endpoint = f"http://127.0.0.1:{site.server_port}"
    (site.folder / "s3.toml").write_text(f"[s3]\nbucket = 'snapshots'\nprefix = 'zähler'\nendpoint = '{endpoint}'\n")
    site.found(f"--machines 1 --workers 2 --interval 500ms --connections s3.toml {IMPORT}")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    if moves_log:
        site.weir("set recode_interval 1s")
        wait_until("log in the bucket alone", lambda: with_dictionary(site, "s3/**/*") and not with_dictionary(site))
    stop(site)
    site.stop_servers()


def resume_bucket(site: Site) -> None:
    site.start_s3()
    start(site)
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")
    site.weir(f"verify --imported {HISTORY} --history-meters meters")


def prepare_recoded(site: Site) -> None:
    """Has recoded log with flushes after it, a kept epoch that later ones have overwritten, and the file `verified`."""
    write_billing_input(site, 500)
    site.found("--machines 1 --workers 2 --interval 500ms")
    send(site, BILLING_TOPICS, "first.tsv")
    site.settle(BILLING_TOPICS)
    recode(site)
    site.weir("epoch keep closed")
    site.weir("verify")
    send(site, BILLING_TOPICS, "second.tsv")
    site.settle(BILLING_TOPICS)
    stop(site)


def resume_recoded(site: Site) -> None:
    start(site)
    go_on(site, BILLING_TOPICS, BILLING_TABLES, "bills_changes")
    # The stored dictionary grows, and a broker that has just started has no records in memory.
    recode(site)
    site.weir("down")
    site.weir("up")
    look(site, "recoded", BILLING_TOPICS, [])
    kept = """psql -XAtq -v ON_ERROR_STOP=1 -c "SET weir.epoch = 'closed'" -c 'SELECT * FROM bills'"""
    site.note("the kept epoch", digest(site, kept))
    # It warns if it cannot carry on from its file.
    site.note("the verdict", site.run("test -s cluster/verified && weir verify --dir cluster 2>&1 | sed 's/ in .*//'"))
