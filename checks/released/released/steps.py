"""What several cases do."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from .site import Site, wait_until

BILLING_TOPICS = ["readings", "contracts", "prices"]
# The format of a recoded piece of the log, in its seventeenth byte.
RECODED = b"\x82"


def write_input(site: Site, parts: dict[str, Iterable[str]]) -> None:
    for name, lines in parts.items():
        (site.folder / name).write_text("".join(f"{line}\n" for line in lines))


def send(site: Site, topics: list[str], file: str) -> None:
    """Billing's files are workloads. The others have a key and a value on each line."""
    if topics == BILLING_TOPICS:
        site.weir(f"load --speed 0 --workload 'cat {file}'")
    else:
        site.run(f"$KCAT -P -Z -X enable.idempotence=true -t {topics[0]} -K '\\t' -l {file}")


def send_to(site: Site, topic: str, partition: int, lines: Iterable[str]) -> None:
    """Each line has a key and a value."""
    write_input(site, {"lines.tsv": lines})
    site.run(f"$KCAT -P -Z -X enable.idempotence=true -t {topic} -p {partition} -K '\\t' -l lines.tsv && rm lines.tsv")


def look(site: Site, when: str, topics: list[str], tables: list[str]) -> None:
    site.settle(topics)
    for table in tables:
        site.note(f"{when}: {table}", digest(site, f'psql -XAt -c "SELECT {table}"'))
    # kcat stamps what it sends with the time of day.
    stamp = "%T" if topics == BILLING_TOPICS or when == "opened" else ""
    for topic in topics:
        site.note(f"{when}: {topic}", digest(site, f"$KCAT -C -e -t {topic} -f '%p %o {stamp} %k %s\\n'"))


def digest(site: Site, command: str) -> str:
    """The number of lines, a sample of them, and the hash of all, in any order."""
    return site.run(f"{command} | sort >lines && wc -l <lines && sed -n '1~200p' lines && sha256sum lines && rm lines")


def note_epoch(site: Site) -> None:
    (site.folder / "epoch").write_text(site.sql("SELECT max(epoch) FROM epochs"))


def go_on(site: Site, topics: list[str], tables: list[str], changes: str | None = None) -> None:
    """Looks at everything, sends the later input, and looks again. What old epochs wrote must not change."""
    look(site, "opened", topics, tables)
    send(site, topics, "later.tsv")
    look(site, "later", topics, tables)
    for table in ["epochs", "epoch_offsets", *([changes] if changes else [])]:
        site.note(table, digest(site, f'psql -XAt -c "SELECT * FROM {table} WHERE epoch <= $(cat epoch)"'))


def stop(site: Site) -> None:
    note_epoch(site)
    site.weir("down")
    site.run("rm -f first.tsv second.tsv")


def job(site: Site, program: str) -> str:
    return f"--job {site.programs / program}"


def start(site: Site, program: str = "weir") -> None:
    """An archive lacks the job's program, so `up` fails until today's is deployed. Billing of 0.1.0 needs no step."""
    if program != "weir" or not site.is_of_first_release:
        site.run("weir up --dir cluster || true")
        site.weir(f"upgrade {job(site, program)}")
    site.weir("up")


def with_dictionary(site: Site, pattern: str = "cluster/m1/store/*.extent") -> set[Path]:
    """The files that begin with a recoded piece of the log, which names at least one part of a dictionary."""
    found = set()
    for path in site.folder.glob(pattern):
        with suppress(FileNotFoundError, IsADirectoryError):
            head = path.read_bytes()[16:18]
            if head.startswith(RECODED) and head[1]:
                found.add(path)
    return found


def recode(site: Site) -> None:
    """Has the newest records recoded with a dictionary. What is sent afterwards stays as it was flushed."""
    before = with_dictionary(site)
    site.weir("set recode_interval 1s")
    wait_until("recoded log", lambda: with_dictionary(site) - before)
    site.run("sleep 2")
    site.weir("set recode_interval 1h")
