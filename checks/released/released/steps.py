"""What several cases do."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from .site import Site, wait_until

BILLING_TOPICS = ["readings", "contracts", "prices"]
# The format of a recoded piece of the log, in its seventeenth byte.
RECODED = b"\x82"


def archive_of(release: str, name: str) -> Path:
    return Path(__file__).resolve().parents[1] / release / f"{name}.tar.xz"


def unpack(site: Site, release: str, name: str) -> None:
    site.run(f"tar --xattrs --no-same-owner -xf '{archive_of(release, name)}'")


def accept_copy(site: Site) -> None:
    """Folders that were unpacked cannot show that they are the originals."""
    if (site.folder / "cluster").exists():
        site.weir("reincarnate --nothing-lost")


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


def write_job(site: Site, statements: str) -> str:
    (site.folder / "job.sql").write_text(statements)
    return "--job job.sql"


def start(site: Site, program: str = "weir") -> None:
    """An archive lacks the job's program, so `up` fails until today's is deployed. Billing of 0.1.0 needs no step."""
    if program != "weir" or not site.is_of_first_release:
        site.run("weir up --dir cluster || true")
        site.weir(f"upgrade {job(site, program)}")
    site.weir("up")


def with_dictionary(site: Site, pattern: str = "cluster/m1/store/*.extent", is_flush: bool = False) -> set[Path]:
    """The files that begin with a recoded piece of the log, which names at least one part of a dictionary.

    In a flush, that follows a note of producers' batches.
    """
    found = set()
    for path in site.folder.glob(pattern):
        with suppress(FileNotFoundError, IsADirectoryError):
            content = path.read_bytes()
            head = content[int.from_bytes(content[8:16]) * is_flush :][8:18]
            # The job's state may have that byte by chance, but not after a size that begins with four zeros.
            if not any(head[:4]) and head[8:9] == RECODED and head[9]:
                found.add(path)
    return found


def recode(site: Site) -> None:
    """Has the newest records recoded with a dictionary. What is sent afterwards stays as it was flushed."""
    before = with_dictionary(site)
    site.weir("set recode_interval 1s")
    wait_until("recoded log", lambda: with_dictionary(site) - before)
    site.run("sleep 2")
    site.weir("set recode_interval 1h")


def as_user(site: Site, user: str) -> None:
    password, authority = (site.folder / "password").read_text().strip(), "cluster/credentials/authority.pem"
    login = {"PGUSER": user, "PGPASSWORD": password, "PGSSLMODE": "verify-full", "PGSSLROOTCERT": authority}
    settings = ["security.protocol=SASL_SSL", f"ssl.ca.location={authority}", "sasl.mechanism=SCRAM-SHA-256"]
    settings += [f"sasl.username={user}", f"sasl.password={password}"]
    site.environment |= login | {"KCAT": f"kcat -q -b 127.0.0.1:{site.first_port} -X " + " -X ".join(settings)}


def renew_certificates(site: Site) -> None:
    """Those of machines last for two years."""
    unexpired = "openssl x509 -checkend 86400 -in cluster/credentials/m1/certificate.pem"
    site.run(f"{unexpired} || weir credentials renew --dir cluster")


def error_of(site: Site, query: str) -> str:
    """Its SQLSTATE, or nothing."""
    return site.run(f'psql -Xq -v VERBOSITY=sqlstate -c "{query}" 2>&1 >/dev/null || true').strip()


def has_answer(site: Site, view: str) -> bool:
    return not error_of(site, f"SELECT * FROM {view}")


def latest_in(site: Site, topic: str) -> str:
    """The last value of each key."""
    latest = dict(line.split("\t") for line in site.run(f"$KCAT -C -e -Z -t {topic} -f '%k\\t%s\\n'").splitlines())
    return "\n".join(sorted(latest.values()))
